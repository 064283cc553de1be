# Measurements of release 0.1.0

These were the figures at commit `194ec53`. Two things in them overstate. The runs on one machine
used the local cluster's profile (one event loop, the serial collector, a small heap), not production's
defaults. And the only drain figure at full size is 78% of the link, not "a few percent" short.

On one machine at 1,000 uploads/s, Homeward met its upload latency target in two of three runs. It
**misses that target at the full rate, and misses the sustained rate and CPU targets**, and its drain
is a few percent below target. No run met the latency, rate and drain targets together. No run returned
a wrong answer.

RTT is the idle round trip to the home region: 180 ms unless stated. "+20 ms" means RTT + 20 ms. Load
is open-loop, latency counts from the scheduled time, a failed request counts as infinitely slow, and
every byte read is verified. Settings are the defaults (fsync and internal TLS on) unless stated.
Clients use plain HTTP. A figure is from a single run unless several values are given.

## Hardware

| Label | Machines |
|---|---|
| **dedicated** | One AMD EPYC virtual machine with 32 cores and one virtual disk, running nothing else; its host has other tenants. All nodes, the link simulator and the load generator share it. |
| **loaded** | The same kind of machine, with the cluster on 8 cores and a load average of 20 to 130 from other work. Its tail latencies are mostly that load's. |
| **196 nodes** | Virtual machines on shared hosts with real disks: 10 index nodes of 8 cores, and 36 home and 150 nearby nodes of 4 cores, with 48 load generators and an emulated 10 Gbps link. Not the defaults: 10 shards, `network.pace_per_node`, G1 with a 3 GB heap. See [the journal](large-cluster-runs.md). |

## The main job

Fifteen nodes on the dedicated machine take 1,000 uploads/s in `usw` (mean 52 KB, 420 Mbps into a
300 Mbps link, one time-ordered prefix), and `fra` reads 5% of them at once. Each run measures 20 s,
not the 60 s of the target, and a sixtieth of its rate. The runs alternated with those of the
[baseline](baseline.md), whose p99 for a PUT was +25 to +48 ms.

```sh
WARM_UP=20s DURATION=20s benchmarks/main-job.sh --rate 1000 --list-rate 2
```

| Measure, commit `0ab8b3a` | Target | Run 1 | Run 2 | Run 3 | Result |
|---|---|---|---|---|---|
| PUT up to 1 MB, p50 | +15 ms | +9.7 | +8.9 | +284 | met in two |
| PUT up to 1 MB, p99 | +25 ms | +21.2 | +18.7 | +1,255 | met in two |
| Failed PUTs, of about 20,000 | | 0 | 0 | 0 | |
| Larger PUT from the last byte, slowest of 4 to 6 | p99 +50 ms | +60 | +25 | +581 | met in one |
| HEAD in `fra` (RTT 160 ms), p99 | +25 ms | +12 | +10 | +214 | met in two |
| GET first byte in `fra`, p99 over its RTT plus 140 ms to `usw` | +25 ms | +45 | +26 | +22,523 | **missed**; p50 was +11 and +10 in the first two |
| LIST of 1,000 keys in `usw`, slowest of about 40 | p99 +50 ms | +28 | +52 | 37 of 43 failed with 503 | met in one |
| CPU per upload | | 6.7 ms | 6.1 ms | 7.7 ms | |
| Time that the virtual CPUs waited for the host | | 17 s | 2 s | 601 s | |

In run 3 the host withheld CPU time, as the last row shows. That row covers the whole measurement slot
of each run: 231, 285 and 130 s. Why GETs then waited for seconds was not diagnosed.

## Uploads

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| PUT up to 1 MB at the full bandwidth | p50 +15, p99 +25 ms | p50 +41, p99 +230 ms at 30,000/s | 196 nodes, full size | **missed** |
| PUT of 20 KB at 50/s, link not saturated | | p50 +12, p99 +22 ms | loaded, `homeward bench --size 20KB --rate 50` | |
| With 0.1% packet loss | p99 +50 ms | The index commit alone, RTT 170 ms: p99 +15 and +9 ms at 200/s; +42, +416 and +161 ms at 1,000/s | loaded, tmpfs, the benchmark class of `commit-loss.sh` | **missed** at 1,000/s; whole PUT not measured |
| Larger PUT, from the last byte | p99 +50 ms | p50 +34, p99 +71 to +74 ms | loaded, `homeward bench --size 5MB --rate 4` | **missed**; UploadPart and completion not measured |
| 5 MB PUT | p50 230 ms | 221 ms; 270 ms in a cluster's first seconds; 438 ms with `ship_home_first` | the same | met once warm |
| The same at 5/s, at the earlier commit `564edea` | p50 230 ms | 234 ms; 426 ms with `ship_home_first` | dedicated, with a busy host | **missed** |
| Nearby node killed or paused | no failure, p99 +100 ms | 0 of about 5,000 failed each time. p99 +66 ms killed, +137 ms paused, +80 ms without a fault | loaded, `storage-node-failure.sh` | met for a kill, **missed** for a pause; not measured at peak |
| Index leader killed or paused | no failure, longest wait +1.5 s | 0 of 29,970 failed. Longest wait +525 to +582 ms killed, +589 to +652 ms paused (three runs each) | loaded, `index-failover.sh --rate 500 --size 20KB` | met; not measured at peak |
| Sustained rate, one time-ordered prefix | 60,000/s and 25 Gbps for 60 s | 29,889/s and 24.9 Gbps for 35 s, with 0.47% failed. 60,000/s on a cold cluster collapsed to 15,700/s, with 74% failed. | 196 nodes, full size | **missed**, also at 30,000/s because of the failures |
| Four times the nodes | 3.5 times the rate | | | not measured |
| Daily size mix at 25 Gbps | as the first row | | | not measured |
| A one-hour burst at a scale of 1:1000: 25 Mbps into 10 Mbps | slow or refuse, drop nothing | Nothing refused for 45 minutes; then clips delayed and refused, and 0 of 7,272 thumbnails. 5.4 GB then drained at 95% of 200 Mbps. | loaded, tmpfs, `DRAIN_MBPS=200 burst.sh` | met |
| 20,000 slow uploads at once | | All stored, on two gateways with at most 622 MiB resident. Small PUTs meanwhile: p50 +22 to +26 ms, p99 0.97 to 3.4 s | loaded, `slow-connections.sh` | tail **missed** |
| 4 GB object through a 1 GiB gateway | | PUT 34 s, GET 42 s, 395 MiB resident | loaded, `large-object.sh` | |

## CPU per upload

The target is the CPU time of all server processes, including the copy home: a tenth of the best
peer's at 20 KB, a fifth at 100 KB, half at 750 KB, and level at 5 MB in the home region.

One run each, in one benchmark series on the dedicated machine, at commit `0ab8b3a`, with no failed upload:

| Size | Homeward | Its rate; p50 / p99 | SeaweedFS 4.18 | Its rate; p50 / p99 | SeaweedFS ÷ Homeward | Target | Result |
|---|---|---|---|---|---|---|---|
| 20 KB | 1.9 ms | 3,000/s; +9 / +75 ms | 7.9 ms | 600/s; 9 / 16 ms | 4.2 | 10 | **missed** |
| 100 KB | 5.7 ms | 700/s; +8 / +97 ms | 10.5 ms | 400/s; 10 / 17 ms | 1.8 | 5 | **missed** |
| 750 KB | 28.4 ms | 100/s; +18 / +524 ms | 25.5 ms | 100/s; 19 / 27 ms | 0.9 | 2 | **missed** |
| 5 MB | | | 111 ms | 16/s; 80 / 104 ms | | 1 | not measured |

```sh
LINK_BANDWIDTH=2Gbps DEV_OPTIONS="--regions sin,usw" WARM_UP=40s DURATION=20s \
  benchmarks/main-job.sh --read-fraction 0 --size 20KB --rate 3000
WARM_UP=3s DURATION=5s benchmarks/peer.sh seaweedfs --read-fraction 0 --size 20KB --rate 600
```

The two do different work. Homeward's ten nodes write three copies in each of two regions, over TLS.
SeaweedFS writes three copies and one of its metadata, in one region and without TLS. The rates also
differ, and Homeward's cost per upload falls as the rate rises, so the ratios favour it at 20 and 100 KB.

**MinIO has no figure from that series**: all four of its runs timed out without output, and the cause
is unknown. Before the design, MinIO 2025-01-20 (six nodes, EC:2, closed loop, 13 shared cores) took
9.7, 11.2, 23 and 46 ms at the four sizes, so it is probably the best peer from 750 KB up.

On 196 nodes Homeward took 4.7 ms per upload of 104 KB.

## Drain

[The last section](#drain-rate) has the `drain.sh` runs behind the rows marked "loaded".
Their data was on tmpfs, and their links carried 200 to 1,000 Mbps.

| Measure | Target | Figure | Hardware | Result |
|---|---|---|---|---|
| Steady payload rate | 95% of the link | 92% for 20 KB objects at 80 ms and for 4 GB at 200 ms; 96% for 1 MB and 10 MB | loaded | **missed** |
| The same at 10 Gbps, under uploads | 95% | 7.8 Gbps, within a minute of the start | 196 nodes | **missed** |
| Adapting to a new capacity | 3 s | 3.0 to 7.5 s to reach 90%, from 20 Mbps | loaded | **missed** |
| Healing a partition under a backlog, at an unchanged 200 Mbps | full speed in 3 s | The link simulator's byte count passed 90% of the link 1.0 s after `dev heal` returned from a 10 s partition, and 1.5 s after one of 125 s (by hand, not `drain.sh`) | loaded | met |
| Backlogs spanning 100 times | time proportional to size | About 4 s plus size over bandwidth | loaded | **missed** for small backlogs |
| While home reads every upload | 80% of the rate | 93% of the link | loaded | met |
| 6.75 TB at 10 Gbps | about 90 minutes | **Extrapolated:** 96 minutes at 94% of the link, 115 minutes at 7.8 Gbps | | not measured |

## Reads and listings

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| HEAD of a new upload | p99 +25 ms | p50 +26, p99 +256 ms | 196 nodes, full size | **missed** |
| GET first byte of a new upload | p99 +25 ms | p50 +494, p99 +1,041 ms | the same | **missed** |
| LIST of 1,000 keys at 10/s, beside 500 uploads/s | p99 +50 ms | p50 +36, p99 +132 ms | loaded, `main-job.sh --rate 500 --size 20KB --list-rate 10` | **missed** |
| LIST of 1,000 common prefixes, index only | | p99 32 to 37 ms cached; 289 to 867 ms cold, at 100 million objects | loaded, `index.sh` | |
| LIST behind 500,000 deleted keys, index only | | p99 93 ms in the first 10 s, then 9.5 ms | the same | |
| Batch delete, index only | | 93,000 keys/s | the same | |
| A popular clip in one region | crosses the link about once | 20 reads of 20 MB through 5 gateways moved 21 MB | loaded, `distant-read.sh` | met |
| One 1 GB GET over 1 Gbps | 800 Mbps | 830 and 828 Mbps; 646 for a cluster's first read; 616 to 745 at twice the machine load | the same | met once warm |

Single deletes, copies and multipart uploads have not been timed, nor has a GET from the home region.
The `index.sh` figures come from running its steps one by one, with four shards of one voter each.

## A year of data

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| Home overhead on ten nodes | 1.4 bytes per byte | Between 1.33 and 1.4; extents under 64 KiB keep three copies | asserted by `StorageFaultIT` | met |
| Nearby disk bytes per pending byte | | 1.7 to 1.8 with the 4+2 code, 3.1 to 3.3 with three copies | loaded, `nearby-coding.sh` | |
| Index size at 100 million objects | 250 bytes per object and replica | 97, compressed, with 60-byte keys | `index.sh` | met |
| Index restart at 100 million objects | 15 s | 4.6 to 6.9 s, without the JVM's start | loaded, `index.sh` | met |
| Index p99 at 100 million against 1 million | within 5 ms | Within it in 5 of 9 comparisons; at worst 15 ms slower ([journal](large-index.md)) | loaded, `index.sh` | **missed** |
| Rebuilding a shard replica | | 182 s for 25 million objects (2.3 GB), not diagnosed; 15.9 s for 5 million rows (1.25 GB) without the index | loaded, `index.sh`; `consensus.sh rebuild 1 4ms 5000000` | |
| Storage node start with 300,000 replicas | | 1.8 s and 31 MB of heap, with a warm directory cache | load average 6, `storage.sh start DIR` | |
| Reed-Solomon 6+2 encoding, per core | | 4.7 GB/s with AVX-512, 2.5 with AVX2, 0.3 with only the C1 compiler | load average 6, `storage.sh coding DIR` | |
| Uploads during a rolling restart | no failure, p99 +50 ms | 0 of 36,219 failed. p99 +132 ms, and +211 ms before the restart | loaded, `rolling-restart.sh` | no failure met, p99 **missed** |
| 300 storage nodes in five regions; uploads during repair | p99 +50 ms | | | not measured |
| Starting 15 nodes on two cores | 30 s | 24.0 and 24.4 s; 0.7 cores when idle 20 s later | loaded, `taskset -c 0,1 bin/homeward dev --detach` | met |

## Roofline

The limits were measured before the design, on shared virtual machines of the same kind, and are good
to about 25%. The bounds are arithmetic.

| Measure | Hardware limits | Bound |
|---|---|---|
| Small PUT | `fdatasync` p50 / p99: 0.7 / 1.4 ms on a pre-written file (nearby journal), 1.7 / 4.3 ms appending (Raft log). Round trip between two machines: 2.2 ms. | Both syncs in sequence: p50 +2.4, p99 +5.7 ms on one machine; 4.4 ms more on separate machines |
| 5 MB PUT | MD5: 0.6 GB/s on one core | +8.3 ms on top of a small PUT |
| CPU per upload | MD5, CRC, socket transfers and three batched writes, without HTTP, TLS, the index or the copy home | 0.11 ms at 20 KB and 0.35 ms at 100 KB. MD5 alone takes 1.3 ms at 750 KB and 8.3 ms at 5 MB. |
| 25 Gbps, three copies | A disk writes 1.3 to 2.0 GB/s. Two machines exchange 3 Gbps. | 9.4 GB/s needs 5 to 8 disks, and 25 machines for their inbound traffic |
| 60,000 commits/s | The Raft library alone, four groups on five JVMs | p50 4 ms, p99 14 ms |
| Drain and large GET | 16 plain TCP streams on a 1 Gbps, 170 ms link | 964 Mbps unpaced, 897 Mbps paced |

## Why targets are missed

| Miss | Bottleneck |
|---|---|
| CPU | The cost follows thread wake-ups, about 14 per 20 KB upload at 1,500/s, and JIT compilation in a cluster's first minutes. The profile is flat ([journal](upload-cpu.md)). One Raft entry costs about 3.4 ms over five replicas, so consensus alone takes 1.3 to 1.5 ms per commit at 3,000/s without a batching interval, and 0.17 ms at 30,000/s (loaded, `consensus.sh commit 4 0ms 3000 30000`). |
| Median PUT latency | The nearby sync and the commit run in sequence, and each waits for its batch: 3.8 ms and 7.7 ms at 50/s. Shorter batches cost CPU. |
| Tail latency on one machine | Ten or fifteen JVMs share the cores and one disk, so compilation and bulk writes delay the syncs. The causes have not been separated. |
| Failures at 30,000/s | One gateway lost 1.5 of its 4 cores to its host, hedged nearly every write, and filled its buffers. Hedges are now capped at 10%; the run has not been repeated. |
| Collapse at 60,000/s | Each index node ran all shards on one event loop and used 1.8 of 8 cores; leaders changed, and late commits were sent again. Shards now use all loops and resends are capped; the run has not been repeated. |
| Tail of PUT and HEAD, and GET first byte, at full size | Not established. On smaller runs the tail was commits dropped by the emulated link's per-machine queues, and slow nearby writes on busy hosts. No plain transfer was run to find what those machines can carry. |
| Drain rate and adaptation | The pacer probes upward gradually and backs off on any queueing delay, to keep the link's queue short for commits. On a loaded machine, scheduling delays look like a queue. Alone on an idle machine it carries 98 to 99% ([journal](link-pacer.md)). |
| CPU at 750 KB | Not profiled. The figure is over twenty times the MD5 bound. |
| GET from a third region, packet loss at 1,000/s | Not established. |
| Paused storage node, rolling restart, large PUT, slow uploads, LIST, large index | Not separated from the machine's load. |

## Drain rate

The script builds a backlog behind a 20 Mbps link, then sets the given bandwidth. "Steady" is the
payload rate over the middle 80% of the bytes, as a share of the link; "overall" runs from the change
until `pending_bytes` is 0. Each row is one run of ten nodes on 8 cores of a heavily loaded shared
machine, with the data on tmpfs.

| `benchmarks/drain.sh` arguments | Time | Steady | Overall | 90% after | Crossings per byte |
|---|---|---|---|---|---|
| `1MB 40MB 80ms 500Mbps` | 3.8 s | 15% | 13% | never | 1.000 |
| `1MB 400MB 80ms 500Mbps` | 10.0 s | 79% | 59% | 5.1 s | 1.008 |
| `1MB 4000MB 80ms 500Mbps` | 67.3 s | 95.9% | 91.9% | 3.0 s | 1.001 |
| `20KB 600MB 80ms 200Mbps`, `UPLOAD_MBPS=160` | 27.3 s | 92.0% | 83.5% | 3.8 s | 1.006 |
| `4GB 4GB 200ms 1000Mbps` | 38.8 s | 92.3% | 81.2% | 7.5 s | 1.000 |
| `10MB 1500MB 200ms 500Mbps`, `OUTAGE=45` | 26.3 s | 95.9% | 82.1% | 4.7 s | 1.018 |
| `10MB 800MB 180ms 300Mbps`, `HOME_READS=1` | 35.6 s | 93.3% | 80.5% | 6.5 s | 1.006 |

The time is about 4 s plus size over bandwidth. The constant is mostly the link pacer finding the new
capacity. With `HOME_READS=1` the rate includes the new uploads, which cross the link only once.
