# Full-size runs of 0.2.0

The first series found the regressions. The [second](#second-series) has the current figures.

One set of 91 shared virtual machines of 8 cores ran the first series, one run after the other: 5 index,
22 home storage and 48 nearby nodes, and 16 load generators, with a 180 ms link capped at 10 Gbps. The
build was `84393f2`, which lacks the 10 ms hedge and the last change of the admission target. Each figure
is from one run. The first 5 s of a phase are not measured. "+N" is ms over the round trip.

## Upload latency

| Phase of `machines.sh` | Failed | PUT p50 / p99 | Cores, nearby + home | Link | Echo p99: across; nearby; home |
|---|---|---|---|---|---|
| `30000 85`, 5% read | 0.9% | +38 / +2,712 | 44 + 13 | 3.2 Gbps | +25; 60; 26 |
| `30000 20 --size 1KB`, 0.2% read | 0 | +25 / +74 | 27 + 11 | all of it | +10; 10; 11 |
| `60000 35 --size 1KB` | 0 | +27 / +208 | 29 + 13 | all of it | +18; 24; 17 |
| `4200 35 --size daily` (27.8 Gbps) | 0 | +28 / +189 | 42 + 9 | 2.6 Gbps | +39; 47; 17 |

In the first row, 20,400 of 21,739 refusals fell in the first 8 measured seconds, after new generator
processes had stepped the load from 8,000/s. Half of the 370 listings/s got `SlowDown` throughout, because
a leader merges one listing at a time. Release 0.1.0 failed no upload in a similar run on another day, so
admission control probably costs refusals here that waiting would have avoided.

The mean waits of that run were: nearby sync 11 to 29 ms, of which the journal took 2; link +10; shard
queue 8 to 13; replication 4 to 9; apply 1 to 3. So the nearby time is spent between the machines, and
the index's is mostly its batching.

## The drain is slower than in 0.1.0

The phases were `8000 10`, `3600 28 --size daily` and `0 18`, except in the first row, which is the last run
above.

| Build | Link in the burst | Link after it | Appended at home in 13 s after it |
|---|---|---|---|
| 0.2.0 | 2.6 Gbps | 5.4 Gbps | 13.4 GB in 15 s |
| 0.2.0, fixed rate of 9 Gbps | 1.7 | 5.7 | 11.9 GB |
| 0.2.0 with the pacer of 0.1.0; some generators missed the start | 1.2 | 4.6 | 10.2 GB |
| 0.1.0 | 3.3 | 7.6 | 15.5 GB |

The first guess was the new rate controller. It is wrong: the controller allowed 8 to 14 Gbps after the
burst, and neither a fixed rate nor the old pacer helped. The limit is on the side that pulls, or in the
senders' sockets, at about 245 Mbps per home node. At 2 Gbps on 26 machines both releases carry the same.

The cause is not isolated. The candidates, none of them tested:

- Streams of open extents hold the workers' task slots and copy in rounds. About 200 of them ended
  without a swap in each short run, and 600 in the long one. But the rate was also 5.3 Gbps behind a
  backlog of 100 s, when no new stream starts.
- Copies and coding moved to one thread of their own, and sockets read in larger, fewer passes.
- A gateway writes to eight peers, so consecutive extents may share their sources.

The cause turned out to be [the pull window](copy-window.md), which is not in this list.

The echo lost 5% and 18% in the last phase of the second and third rows. Its server's time limit may have
ended there, so those figures say nothing.

## One machine against 0.1.0

A dedicated 32-core machine ran `194ec53` and `726a8b4` alternately. Both had the local cluster's JVM
options, which are not production's. After 35 s of warm-up, the CPU time covers 25 s of uploads and their
copy home.

```sh
homeward dev --detach --regions sin,usw --home-nodes 8 --index-nodes 5 --node-memory 3GiB --set network.event_loop_count=4
homeward bench --region usw --size 20KB --rate 3000 --read-fraction 0 --warm-up 2s --duration 23s
```

| Build | CPU per upload, µs | PUT p50 | PUT p99 |
|---|---|---|---|
| 0.1.0 | 2,647, 2,513, 2,518 | +9, +9, +9 | +36, +24, +33 |
| 0.2.0 | 2,699, 2,518, 2,558 | +12, +12, +12 | +84, +85, +49 |

So the gains that batched appends and the index showed by themselves do not appear in the sum. QUIC cost
10 to 18% by itself at lower rates. Streams now copy home during the measured seconds, on the same disk as
the journals and the Raft log, while 0.1.0 copies most of a 25 s run after it; that may explain the p99.
Neither explanation was tested.

## Second series

The build was `ef4634d`. The machines were another set of 91, whose home storage nodes had 4 cores, and one
nearby gateway got no load. Two clusters ran one after the other, each from a cold start. The first 15 s of
a phase are not measured, and every phase with uploads has `--read-region usw --threads 4`. Phases at
60,000/s read 1% of their uploads, the others 5%. **No request failed, and no answer was wrong.**

| Phase | PUT p50 / p99 | Mean nearby wait; commit | Cores: nearby + home storage + index | Link, Gbps | Echo p99: across, from two senders; nearby; home |
|---|---|---|---|---|---|
| `15000 30` | +16 / +64 | 5.4; +8.7 | 45 + 11 + 8 | 6.8 | +50, +50, 0.8% lost; 21; 6 |
| `60000 35 --size 1KB --list-rate 0.5` | +21 / +110 | 5.2; +15 | 44 + 3 + 12 | 0.5 | +9, +9; 7; 14 |
| `30000 78` | +20 / +93 | 8.2; +11 | 53 + 9 + 11 | 9.6 | +9, +18; 17; 8 |
| `60000 75` (24.9 Gbps) | +55 / +202 | 30; +22 | 72 + 8 + 14 | 9.3 | +25, +96; 66; 12 |
| `20000 30` | +20 / +56 | 6.7; +11 | 51 + 14 + 10 | 9.4 | +14, +37; 22; 9 |
| `4200 50 --size daily` (23.5 Gbps) | +20 / +133 | 11; +9.8 | 44 + 10 + 6 | 9.5 | +9, +16; 59; 9 |
| `0 16` | | | 13 + 9 + 1 | 9.7 | +4, +6; 6; 6 |
| `30000 30`, a nearby node killed | +27 / +236 | 13; +18 | 58 + 9 + 10 | 9.5 | +34, +107; 58; 17 |
| `60000 30 --size 1KB`, a leader killed | +32 / +1,548 | 5.0; +123 | 49 + 9 + 13 | 9.4 | +12, +18; 8; 19 |

"Link" is what the senders paced. The payload synced at home was 9.7, 9.3, 9.7 and 9.6 Gbps in the third,
fourth, sixth and seventh rows; the two counters differ by up to 2%.

- **At 25 Gbps the machines' network sets most of the wait.** A bare echo between two nearby machines took
  12 ms at the median, and an upload crosses that network twice before its commit. The event loops' mean
  delay was 0.3 ms. The journal's queue also appears, with a mean of 2.5 ms and a p99 of up to 50.
- **At lower rates the echo explains only a quarter of the p99.** The rest is not attributed.
- **CPU grows with the cluster.** 60,000/s of 1 KB took 44 cores on 48 nearby nodes, and 24 on the 24 nodes
  below. The first series took 29. Appends, syncs and commits now wait less for their batches, which buys
  latency with wake-ups; the processors also differ between sets of machines.
- **After the leader's death, the waits grew for four seconds,** to +1,791. Its successor led two shards and
  handed one over 0.4 s later. Whether that transfer prolongs the backlog was not tested.
- **After the nearby node's death,** the slowest uploads came 7 to 9 s later, not at once. The echo was slow
  in the same phase. The cause is not known.

### Half the size

`7bbf06b` on 5 index, 11 home storage and 24 nearby nodes, with 5 Gbps:

| Phase | Failed | PUT p50 / p99 | Cores | Link | Echo p99: across; nearby; home |
|---|---|---|---|---|---|
| `60000 40 --size 1KB` | 0 | +18 / +53 | 24 + 2 + 11 | 10% | +9, +11; 10; 15 |
| `15000 55` | 0 | +16 / +75 | 22 + 4 + 7 | 95% | +11, +32; 19; 13 |
| `30000 45` | 8 | +32 / +443 | 30 + 3 + 8 | 94% | +23, +31; 80; 13 |
| `0 24` | | | 3 + 3 + 1 | 95% | +5, +10; 6; 6 |
