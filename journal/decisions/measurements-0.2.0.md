# Measurements of release 0.2.0

The tables that the manual had for that release, with every miss. "+20" is ms over the round trip of 180 ms. **Full** is 5 index nodes, 48 nearby nodes and 16 load
generators of 8 cores, and 22 home storage nodes of 4, on shared hosts with an emulated 10 Gbps link. "Echo" is the p99 of a UDP echo in the same run, inside the nearby
region plus inside home. **Small** is 1 to 37 such machines, and **loaded** one busy 32-core machine.

Each link leads to the method, the attempts, and what is known about a miss.

## Uploads

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| Sustained rate, under one time-ordered prefix, for 60 s | 60,000/s and 25 Gbps | 59,989/s and 24.9 Gbps, all that was offered; none failed | [full](full-size-runs.md#second-series) | met |
| PUT up to 1 MB in that run | p50 +15, p99 +25 | p50 +55, p99 +202. Echo 78 ms. | full | **missed** |
| PUT, 30,000/s of mean 52 KB for 63 s, link full | the same | p50 +20, p99 +93; none failed. Echo 25 ms. | full | **missed** |
| PUT, 60,000/s of 1 KB for 20 s | the same | p50 +21, p99 +110; none failed. Echo 20 ms. | full | **missed** |
| PUT in a burst of the daily mix, 23.5 Gbps for 35 s | p99 +25; above 1 MB, +50 from the last byte | p50 +20, p99 +133; +496; none failed. Echo 67 ms. | full | **missed** |
| 5 MB PUT, p50 | 230 ms | 205 ms on one machine, where ship-home-first takes 389; 276 ms between machines | [small](large-uploads.md) | met; **missed** |
| PUT p99 with 1% loss, at 300, 1,500 and 6,000/s through one gateway | within 10 ms of no loss | +22, +19, +43; none failed. The run without loss had busier hosts: +49, +65, +70. | [small](commits-under-packet-loss.md) | not established |
| A nearby node killed | no failure, p99 +100 | None failed. +236 at 30,000/s; +50 to +59 at 3,750/s, and +62 to +75 if paused. | full; [small](nearby-latency.md) | **missed**; met |
| An index leader killed at 60,000/s | no failure, at most +1,500 | None failed; at most +1,791 | full | **missed** |

## The copy home

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| Payload under 30,000/s; in the burst; after it | 95% of the link | 97%; 97%; 96% | full | met |
| Payload under 60,000/s and 25 Gbps | 95% | 93% | full | **missed** |
| A small packet beside it, under 30,000/s; without uploads | p99 +8, 0.05% loss | +9 and +18; +4 and +6; no loss. While a new link's capacity is found, up to 0.9% loss. | full, two senders | **missed**; met |
| Adapting to a halved link; a doubled one | 3 s | 2 s; 18 s with shares per machine, 3 to 4.5 s with one queue | [small](link-headroom.md), the pacer alone | met; **missed** |
| Payload with saturated CPUs | 80% | 83% beside busy loops; 67% beside excess uploads, at a fixed rate | [small](copy-window.md) | met; **missed** |
| Payload while home reads every new upload | 80% | 92% | small, fixed rate | met |
| Backlogs of 0.19, 1.9 and 20 GB at 2 Gbps | proportional | Under 2, 9 and 88 s | small, fixed rate | met |
| Acknowledgement to `HOME`, at half the link's rate | p99 10 s | 4.8 s | small, fixed rate | met |
| Link bytes per pending byte, two nearby nodes lost | 1.02 | 1.005 to 1.009 | loaded, `LOST_NODES=2 drain.sh`, three runs | met |

## Reads and other operations

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| HEAD; GET first byte, beside 30,000/s | p99 +25 | +59; +83 | full | **missed** |
| LIST of 1,000 keys, beside 60,000/s of 1 KB | p99 +50 | p50 +56, p99 +296 | full | **missed** |
| 20 reads of one 20 MB clip | one crossing | 20 MB | [small](read-latency.md), `distant-read.sh` | met |
| A distant 1 GB GET over 1 Gbps | 800 Mbps | 769 to 825; a cluster's first, 570 to 645 | the same, development profile, three runs | mostly met; **missed** |
| Median of a delete; 1,000 deletes; a multipart completion | | +6 to +11; +24 to +52; +19 to +28 | [small](operation-round-trips.md), `operations.sh`, development profile | |
| 20,000 slow connections to one gateway | | All uploads stored; 57% of the downloads get 503 | loaded, `slow-connections.sh`, development profile | |

## Overload

Three runs each on [small](overload-queues.md) hardware, with the bottleneck confined to one core.
Release 0.2.0 delayed the refusals of a storm by 2 s to keep its goodput; 0.3.0 [does not](../../docs/overload.md#admission).

| Measure | Target | Figure | Result |
|---|---|---|---|
| A spike of 15 s with retries, when the index or storage is the limit | only `SlowDown`, no election, recovery in 5 s | Only `SlowDown`, no election, recovery in 3 to 6 s | mostly met |
| Latency in that spike | admitted p99 +150; refusals in 50 ms | +1,577 to +6,013; p99 0.7 to 6.1 s | **missed** |
| The same when a gateway's CPU is the limit | the same | Goodput holds, but attempts time out at the client, and recovery takes 30 to 37 s | **missed** |
| A gateway's restart into 6,000/s | full speed in 30 s | 6 to 10 s | met |
| Upload p99 beside a storm of listings; reads; stalled viewers | none fails, within 25 ms of normal | None failed. +33 to +74, once +175; +106 to +119; +190 to +285, once +1,497. Alone: +36 to +89. | mostly met; **missed**; **missed** |

## CPU

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| All server processes at 30,000/s of 52 KB, link full | 32 cores | 73 | full | **missed** |
| Index CPU per commit at 60,000/s | 120 µs | 159 to 173 µs, and about 15 more for compaction | [small](commit-path.md), `commit-cost.sh`, three runs | **missed** |
| The index's ceiling | 150,000/s | 100,000/s; 125,000/s with time-ordered keys | the same, one run | **missed** |

Milliseconds per upload, with [all processes of a store on one machine of 8 cores](peer-comparison.md), at
the highest rate tried that it carried (`upload-cost.sh`, `peer.sh`). Only Homeward has TLS and a copy home. All four
targets are **missed**.

| Size | Homeward | Release 0.1.0 | SeaweedFS | MinIO | Best peer ÷ Homeward; at the same rate | Target |
|---|---|---|---|---|---|---|
| 20 KB | 2.2 to 2.4 | 2.1 to 2.2 | 4.2 to 4.3 | 9.2 | 1.8; 0.8 | 10 |
| 100 KB | 5.6 to 5.8 | 4.7 to 5.1 | 6.3 to 6.4 | 11 to 13 | 1.1; 0.8 | 5 |
| 750 KB | 25 to 37 | 20 to 22 | 23 to 26 | 21 to 30 | 0.7; 0.6 | 2 |
| 5 MB at home | 56 to 69 | not run | 123 to 130 | 38 to 42 | 0.6; 0.5 | 1 |

## A large cluster

| Measure | Target | Figure | Hardware, command | Result |
|---|---|---|---|---|
| Bytes at home per stored byte, ten nodes | 1.4 | 1.34 to 1.37 | loaded, `StorageFaultIT` | met |
| 100 million objects: index bytes each; restart; rebuild of a shard | 250; 15 s | 87; 2.4 to 4.1 s; 17 to 22 s | [small](large-index.md), `index.sh` | met |
| Their p99 against 1 million: lookups and listings; with a delimiter; commits | within 5 ms | At most 2.9 ms more; about 400 ms against 16 to 34; not measured | the same | met; **missed**; open |
| 309 storage nodes in five regions at 1,200/s: the busiest index node; nodes that share a repair | | 0.8 of 4 cores; 111 and 164 | [small](three-hundred-nodes.md), `machines.sh`, two runs | met |
| PUT p99 there after losing a home node; a nearby node; in a rolling restart of 12 nodes | +50, no failure | None failed. +44 and +41; +40 and +86; +82 and +102 | the same | met; **missed** once; **missed** |
| A storage node with 300,000 files, cached directory | | Opens in 1.0 to 1.4 s, with 31 MB of heap | small, `storage.sh` | |
