# Full-size runs of 0.2.0

One set of 91 shared virtual machines of 8 cores ran everything below, one run after the other: 5 index,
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

The next step is this run at `30e2379` and its parent, which separates streaming from the rest.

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
