# The nearby wait and CPU of a small upload

**Problem.** At full size an upload waited 11 to 29 ms on average for its three nearby copies, although
the journal took 2 ms and an echo between the machines 2 ms. The aim was a mean of 5 ms, a p99 of 12 ms,
and 0.375 cores for a node that takes 625 uploads/s of mean 52 KB.

**Method.** Six nearby gateways with storage, five home nodes and one load generator, on shared virtual
machines of 4 to 8 cores, with the phase `3750 SECONDS --read-region usw` of `benchmarks/machines.sh`.
That is the full size's load per node. The hosts' noise changes by the second and exceeds most effects.
So a temporary build traced every append, and all its nodes changed to the next variant every 2 s by the
wall clock, five or six times each. A p99 still varies from 15 to 50 ms within one variant.

## Where the time went

| Cause | Measured | Change |
|---|---|---|
| An append waited for the previous batch's response | Median 3.4 ms, p90 9 ms | Batches leave at most once per millisecond: mean 0.4 ms |
| The journal's interval of 2 ms | 1.2 ms at the median | No interval |
| Two hand-offs to and from the journal's thread | 0.4 ms | The storage thread writes groups of up to 512 KiB itself, while their mean stays below 2 ms |
| Appends above 128 KiB, 5% of them, flushed the replica's file | 1 ms for those above 256 KiB; nothing visible for the others | Every upload of up to 1 MiB uses the journal; [later 256 KiB](peer-comparison.md) |
| Slow nodes kept their share | One gateway's peers averaged 7, 8, 15, 28 and 48 ms, and each got 15 to 23% of its appends | Nodes are ranked against each other |
| No hedge when all four open extents had a late node | 1.5 to 1.7 s in virtual time | The slowest extent makes room |

## Each change's gain

Each row takes one change out of the new build, or adds one. Times are ms. The echo had a p50 of 3.3
and a p99 of 22.5.

| Variant | Nearby wait: mean / p50 / p99 | In the storage node: p50 | Cores per node |
|---|---|---|---|
| **All changes** | 8.7 / 6.6 / 37 | 0.4 | 1.003 |
| Journal interval of 2 ms | 9.4 / 7.2 / 39 | 1.6 | 0.966 |
| Journal on its own thread | 8.7 / 7.4 / 27 | 0.8 | 1.068 |
| Journal only up to 128 KiB | 7.9 / 6.7 / 25 | 0.4 | 1.029 |
| No ranking, for 2 s at a time | 8.3 / 6.9 / 27 | 0.4 | 0.997 |
| Ranking without the age of unanswered appends | 8.7 / 7.3 / 31 | 0.4 | 1.000 |
| Rejected: batches every 2 ms, and file writes of 1.8 MB | 8.7 / 7.1 / 35 | 0.4 | 0.982 |
| Rejected: uploads up to 1 MiB on the small uploads' loop | 8.1 / 6.7 / 28 | 0.4 | 0.994 |
| Rejected: hedge at 1.5 times the mean, at least 6 ms; 11% are hedged, not 2% | 8.5 / 7.0 / 27 | 0.4 | 1.024 |

The batching rule was compared in an earlier run, on hosts so busy that only the time in the queue
could be told apart:

| Rule | Time in the queue: p50 / p90 | Messages per upload | Cores per node |
|---|---|---|---|
| One batch in flight | 3.4 / 9.5 | 0.8 | 0.921 |
| Every 2 ms | 0.8 / 2.6 | 1.7 | 0.979 |
| No batches | 0 / 0 | 2.8 | 0.982 |

So shorter waits cost about 10% of the CPU, and the two journal changes win it back. The wait is the first
of the two main numbers. `gateway.append_interval` and `storage.sync_interval` trade it back.

## Ranking the nodes

The old rule avoided a node that lagged by 4 ms. On busy hosts most nodes do, and the rule then fell
back to any of them. On the six evenly slow machines above, ranking shows no gain. With 24 nearby nodes at
60,000/s, the three that lost over two cores to their hosts received 20,000 to 26,000 appends each, and
the three quietest 101,000 to 128,000. Its own gain is known only in virtual time (`UnevenNodesTest`),
where about 1 ms of each difference is the batching rule's:

| Scenario, three seeds | Before | After |
|---|---|---|
| Peers 6 to 90 ms away: median | 95, 95, 36 | below 20 |
| Peers stall for 15 ms every 40 or 400 ms: p99 | 20, 20, 25 | 17, 16, 16 |
| Four nodes pause in turn: longest wait | 1,654, 1,536, 1,636 | below 250 |

The first version opened a new extent for a gain of a third, with a mean over 32 samples. Jitter that all
peers shared then opened 1.2 extents per second and gateway, against 0.35 without ranking. A factor of
two and 128 samples took the simulated count from 18 to 3 in 20 s, and the tail got no longer.

## What remains of the wait

The network of these machines. An append to the gateway's own node takes 1.5 ms on average and one to
another node 6.1 ms, of which 0.8 ms pass in the storage node. The p99 of remote appends below 60 KB, 18
to 24 ms, is the echo's. An upload waits for the slower of two. Only 1 to 5% of the slowest hundredth are
above 256 KiB. A gateway's p99 follows the time that its host withholds: 22 ms at 0.2 to 0.4 cores, and 25
to 41 ms at 0.8 to 1.2. No choice of replicas avoids a stall of the gateway's own machine.

## Where the CPU goes

We expected compilers, the collector and timers. They are 4%.

| Threads | Cores per node | Wake-ups per second |
|---|---|---|
| Event loops | 0.42 | 2,070 |
| Storage, with the journal | 0.25 | 2,970 |
| QUIC | 0.11 | 910 |
| Reading and sending the copy home | 0.08 | 680 |
| Writing replica files | 0.05 | 660 |
| Pacer | 0.04 | 380 |
| Compilers, after 30 s; ZGC | 0.03; 0.01 | 160 |

In a profile of the event loops before these changes, system calls took 31%, MD5 10% and BoringSSL 9%; no
method of the gateway reached 1%. Sleeping and waking alone were 15% of the loops and 23% of the storage
thread. A sync sleeps 2.6 times and costs 0.12 ms of CPU even in a bare loop. **The CPU aim is missed by a
factor of 2.5.** The cost follows wake-ups, 13 per upload, and so falls with the load per node: 24 nodes
used 1.45 ms per upload at 625/s each, and 1.02 ms at 1,250/s. At this load the only large saving found is
to make uploads wait for each other.

JVM options ran as whole clusters side by side on the same machines, at 400 uploads/s of 2 KB per node,
once each, from 30 to 60 s after the start:

| Options | Nearby cores against the defaults | Verdict |
|---|---|---|
| Huge pages and Netty's pooled allocator | 1.88 against 1.87 | No gain |
| The JVM's default inlining | 3.37 against 3.15; without the compilers 2.98 against 2.96 | No gain |
| G1 with huge pages | 2.97 against 3.15 | Rejected for its pause of 12 ms |
| C1 only, on one node of the 52 KB run | 1.48 against 1.04 | Rejected |
| Shenandoah, likewise | 0.95 against 0.85 | Rejected: its control thread wakes 640 times a second |

An AOT cache was not tried, because little is left for it. From a cold start into the full load, the nearby
wait was normal after 4 s, and the CPU after 20 s. The heap's soft limit now equals the part that is
touched at the start: in a profile of an overloaded gateway, committing pages above it took 13% of the
CPU. That change's gain was not measured.

## Against 0.1.0

`194ec53` and `37f9edb`, which includes changes to other modules, ran alternately on one set of machines,
with a seventh nearby node that only stored. The phases were `3750 40 --read-region usw`,
`3000 30 --size 20KB --read-fraction 0` and, for each fault, `3750 20 --read-fraction 0`, with
`WARM_UP_SECONDS=15`. No upload failed. "+N" is ms over the round trip. The waits are shorter, and the CPU
is no lower.

| Measure | 0.1.0 | This build |
|---|---|---|
| 3,750/s of mean 52 KB: mean nearby wait, ms | 12.9, 12.7, 13.4 | 7.4, 8.0, 6.4 |
| PUT p50 | +34, +30, +40 | +24, +25, +20 |
| PUT p99 | +126, +121, +131 | +76, +122, +70 |
| Nearby echo p99, ms | 38, 40, 21 | 16, 21, 23 |
| Cores of all nodes | 11.0, 11.1, 11.1 | 11.4, 11.1, 11.0 |
| 3,000/s of 20 KB: mean nearby wait, ms | 5.1, 8.1, 13.5 | 5.0, 4.2, 4.2 |
| PUT p50 | +16, +18, +23 | +14, +14, +15 |
| PUT p99 | +60, +58, +80 | +33, +38, +36 |
| Nearby echo p99, ms | 15, 7, 19 | 11, 7, 6 |
| CPU of all nodes per upload, ms | 2.39, 2.50, 2.53 | 2.54, 2.56, 2.56 |
| 3,750/s: PUT p99 for 10 s after the storage-only node is paused | | +62, +75, +72 |
| The same after it is killed | | +50, +51, +59 |

Whether copies home delay the journal on one machine's shared disk is still open. With the link throttled
to 30 Mbps, 13 nodes on one machine had a p99 of +31 and a mean sync of 0.6 ms, against +76 and 0.9 ms with
the default link. But that machine was loaded, and repetitions differed by more than that.

## A completion beside a paused node

`StorageNodeFailureIT` failed once: a multipart completion got a 503 because a holder of its part had
just been paused. The shard waits 2.8 s for repair, but the part's extent was still open, and its seal
alone takes 2 s. In virtual time this failed for six seeds of six. The refusal is logged and shows that
home is reachable, so the gateway now repeats the write twice, each time with a new deadline.
