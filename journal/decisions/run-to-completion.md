# Run to completion on the nearby nodes

**Problem.** The nearby nodes took 53 of 73 cores at the peak. A small upload crossed an event loop, the
`storage` thread, a disk thread and the QUIC thread, and two timers formed its batches.

**Method.** 13 nodes with production's options and the load generator on 12 cores of a shared virtual
machine, whose other cores and disk were busy. CPU is that of the five nearby nodes' threads without the
compilers, in µs per upload, over about 11 s of a warm cluster. Each figure is one run, and good to about 5%.
Within a table, variants were switched in one running cluster where the text says so. Latencies followed the
shared disk, and do not rank the variants.

## Each change's gain

| 20 KB; each row adds to the one above | 3,000/s: CPU; switches | 6,000/s |
|---|---|---|
| 0.3.0's structure | 1,141; 16.4 | 694; 6.0 |
| Replicas, inbound small appends and QUIC on the uploads' loop | 1,055 and 976; 11.2 and 12.2 | 696; 5.1 |
| Reads of a fixed size, and short payloads joined | 994; 12.0 | 712; 5.8 |
| Batches clocked by answers, and loops filled to 0.75 instead of 0.5 (switched) | 974; 10.9 | **560; 3.8** |

We expected the first change to gain a third, and it gained a tenth or nothing. At 6,000/s the merged loop passed
half a core, so the balancer woke a second one and undid it. At 3,000/s the hand-offs were not the cost.

A trace of the loop's system calls shows what is. A pass that only finds a timer takes 38 µs, one that reads a
replica's answer 48 µs, a request 79 µs, and a commit's answer with its response 174 µs. Most passes handle one
event. The cost is therefore the number of *messages* times a long path on cold caches, whichever thread runs it:
with 4 KB, the loop takes 630 µs per upload at 3,000/s and 310 µs at 8,000/s, and with 1 KB 150 µs at 20,000/s.
At 600 uploads/s per node, uploads are 1.7 ms apart, so only waiting could make them share messages.

Clocking by answers took the appends per upload from 2.8 to 1.8 at 3,000/s, and from 2.6 to 0.8 at 6,000/s. An
earlier version of it had been [removed](nearby-latency.md) because a slow answer held up the next batch. The wait
now ends after 3 ms.

| Smaller changes | Before, from profiles |
|---|---|
| While nodes are late, extents are planned every 10 ms and not per chunk, and scans for due chunks are spaced | 45 of 430 µs at 9,000/s, just when the disk was too slow |
| The hedge timer ends with the last chunk | A wake-up every 10 ms |
| A frame of up to 64 KiB shares a buffer with its prefix | A third TLS record per append of 20 KB |
| `SignedHeaders` is parsed once per value | 6 to 14 µs |
| Small reads gather on the second loop | One node without it beside the others, at 6,000 GETs/s: 409 against 357 µs, and 367 against 328 |

These were not timed by themselves, except for the last.

## What failed

| Attempt | Result |
|---|---|
| At least 2 ms between batches, at 3,000/s | 920 against 974 µs. It remains as `gateway.append_interval`. |
| Waiting for an answer for up to 6 ms, at 6,000/s | 549 against 560 µs |
| A loop sleeps so that its passes are 1 ms apart | 827 against 933 µs at 3,000/s, and 376 against 393 with 4 KB at 8,000/s, for about half a millisecond at each of five hops. Removed. |
| The same at 0.5 ms, also on the index's loops | Commits collapsed: 40% of the uploads failed. The cause was not found. |
| Caching whether the index is full | Saves 3 to 6 µs, but refuses later. Removed. |
| Netty's pooled allocator without access checks | 3 to 9% *more* than its neighbours |

Not built: a TLS handler of our own over the same engine, and a rewrite of the request's futures as one state machine.
Netty's TLS handler is about 5% of the loop, and `java.util.concurrent` with its lambdas about as much. The JDK's
AES-GCM would save BoringSSL's copies, but has no intrinsic until the optimizing compiler has run.
