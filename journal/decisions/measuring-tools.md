# The load generator and the link simulator as bottlenecks

## Problem

With 1 KB at 30,000 uploads/s, the generator's two threads were running or runnable over 90% of the time, and the
simulator's only thread 75 to 93%. Their queues passed for the store's latency, and no run said so.

## Changes

| Change | Reason |
|---|---|
| The simulator has a thread per four cores, at most six | Its work is two thirds system calls, so it cannot get much cheaper. Sockets belong to threads. Each link keeps one queue, under a lock that is not held while bytes are written. |
| It reads up to 256 datagrams per pass, and flushes once | It read **one**: a new `FixedRecvByteBufAllocator` allows one read per pass. Each commit's datagram waited for a pass over all connections. |
| The generator takes a thread per 5,000 requests/s and per 500 MB/s | A request costs about 70 µs, half of it in the kernel. |
| Its heap starts at 512 MB, touched; its own headers are not validated | Page faults were 7% of its event loops, and the collector's threads a further 15% of the process. A run of 14 s at 12,000/s took 21.6 s of CPU before and 19.0 s after, once each. |
| It may connect for a third of its time, not an eighth | After a short stall, requests waited for connections. The gain was not measured by itself. |
| With three seconds to spare before `--start-at`, it sends a second of uploads to a server of its own | At full size, cold generators turned a step to 60,000/s into 46,000 and then 82,000/s. In the first 2 s at 1,250/s, three alternating runs had a p99 lag of 358, 191 and 118 ms without it, and 10, 4 and 13 ms with it. |

A model on one thread, with sockets on others, was not built: it would add two wake-ups to every segment.

## Detecting saturation

Each result has a line per tool, from the kernel's `schedstat`, so it also works for an older simulator. A tool is `SATURATED` if
one of its threads was running or runnable for 90% of any second. The generator also is if 1% of its requests left more than 5 ms late.
CPU time alone would mislead: on a detour, threads that ran for a third of the time were runnable for another 45%.
The mark does not tell too few threads from too few cores.

## What the tools had added

One quiet machine with 32 cores, data in memory, three alternating rounds. Latencies are milliseconds over the round trip of 180 ms.
The uploads followed 28 s of 4 KB at 1,500/s and 8 s of this load, and were measured for 7 s.

| 20 KB at 3,000/s | p50 | p99 | p99.9 |
|---|---|---|---|
| Release 0.4.0 with its own tools | 8.0, 8.0, 7.5 | 17.6, 15.5, 14.7 | 24, 22, 20 |
| Release 0.4.0 with the new tools | 7.4, 7.3, 7.4 | 16.2, 12.9, 12.8 | 23, 16, 16 |
| This build, before the work on the data path | 8.2, 6.8, 8.2 | 14.9, 12.0, 15.5 | 19, 16, 19 |

So the tools added about 2 ms to this p99. The earlier +21 to +52 did not recur even with the old tools, and stays unexplained.

**The detour's p50 of 636 ms was the simulator's.** At 6,000 uploads/s it now uses 1.8 to 2.0 cores there, which one thread could not supply.
On the same machine, 13 s after the cut, the p50 was 340, 342 and 334 ms, and the p99 451, 387 and 371 ms. No request failed.
On 24 cores of a shared machine, with warmer nodes, it was 322 ms, while the direct link had +15.

The target of 320 ms is still missed. The quiet machine's threads waited for cores: the simulator's busiest was 77 to 79% busy, and
in two rounds the generator's p99 lag was 8 and 10 ms. The shares of that and of the store were not separated.
