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
| `SignedHeaders` is parsed once per value | Part of the 6 to 14 µs for the canonical request |
| Small reads gather on the second loop | One node without it beside the others, at 6,000 GETs/s: 409 against 357 µs, and 367 against 328 |

These were not timed by themselves, except for the last.

## What failed

| Attempt | Result |
|---|---|
| At least 2 ms between batches, at 3,000/s | 920 against 974 µs. It remains as `gateway.append_interval`. |
| Waiting for an answer for up to 6 ms, at 6,000/s | 549 against 560 µs |
| A loop sleeps so that its passes are 1 ms apart | 827 against 933 µs at 3,000/s, and 376 against 393 with 4 KB at 8,000/s, for about half a millisecond at each of five hops. Removed. |
| The same at 0.5 ms, also on the index's loops | Commits collapsed: 40% of the uploads failed. The cause was not found. |
| Reads of 256 KiB from a connection's first byte | We assumed that TLS consumes every read. It keeps the buffer of an incomplete record, so one byte from any host held 256 KiB. Reads now grow after the handshake. |
| Caching whether the index is full | Saves 3 to 6 µs, but refuses later. Removed. |
| Netty's pooled allocator without access checks | 3 to 9% *more* than its neighbours |

Not built: a TLS handler of our own over the same engine, and a rewrite of the request's futures as one state machine.
Netty's TLS handler is about 5% of the loop, and `java.util.concurrent` with its lambdas about as much. The JDK's
AES-GCM would save BoringSSL's copies, but has no intrinsic until the optimizing compiler has run.

## JVM options

Five nearby nodes of one cluster ran with different options, so that all met the same noise. Extents were closed
after 1 or 2 s, which spreads the replicas evenly. The figures are the event loops' µs per upload.

| Load | Unchanged | Huge pages for code | Default inlining | Both, two nodes | Serial, 32 MB young |
|---|---|---|---|---|---|
| 4 KB, 8,000/s, first cluster | 337, 315 | 308, 292 | 310, 296 | | 304, 301 |
| 1 KB, 20,000/s, first cluster | 161 | 145 | 133 | | 143 |
| 4 KB, 8,000/s, second cluster | 297, 277 | 282, 276 | | 262, 258; 266, 257 | |
| 4 KB, 3,000/s, second cluster | 556, 621 | 524, 591 | | 479, 475; 521, 530 | |

Two whole clusters, one after the other, did not show that gain after one minute: 496 and 824 µs with the limits, and
554 and 838 with both options. Their compilers took 123 and 178 s in that minute. With ten nodes on seven cores, the
compilers still took a third of the CPU after 50 s with default inlining, and a ninth with the limits. So the limits stay,
and `server.options` says when to lift them. ZGC's heap gets no huge pages unless the kernel allows them for shared memory.

## A node's first minute, and HTTPS

A fresh JVM took 154, 56, 44, 42 and 45 ms for MD5, CRC32, SHA-256 and AES of its first five bodies of 5 MB, and 16 to
20 ms later. After 20,000 calls of 128 bytes it took 22, 16, 16, 22 and 17 ms. `IntrinsicsWarmUp` makes those calls. The
rest of the path still starts cold: ten new nodes on 12 cores had waits of seconds for their first 10 to 15 s at 1,000 uploads/s.

An open-loop HTTPS client opens a connection for every request that finds none free, so a delay causes handshakes, which
cause more delay. In a profile of such a phase, handshakes took at least an eighth of the loops, and a quarter of them ran on the data
loop. That loop now accepts no connections. The gain was not measured.

## Refusals

With 36,000 new uploads per second and two retries against ten nodes on seven cores, 70,000 attempts per second were
refused, and the goodput fell from about 10,000 to 2,000 or 3,000 per second. A refusal took about 55 µs:

| Part | Share of the loops |
|---|---|
| Sending, receiving and `epoll` in the kernel | about 30% |
| HTTP decoding, of which validating header values was two fifths | 11% |
| SigV4 | 7% |
| Checks for unsupported headers | 2% |
| Admission, building and encoding the response, moving new connections, and the admitted uploads | the rest |

The validation is now one loop over a string, and the checks follow the admission. **A refusal is still far from free.**
Its system calls alone would take over two of the seven cores at 100,000 attempts per second. Refusing before the signature
check would save a tenth, but only for requests within the pass's quota, and was not built.

Under such a storm a pass may refuse 1,024 requests, which takes over 50 ms, and every append and commit of the node waits for the data loop's passes.
It now sheds its clients even if the other loops are full. It also read only 16 datagrams per pass, Netty's default, which
is too few for a loop with long passes.

One later run of that spike stored 10,000 to 13,000 uploads per second throughout. It also had the index's and the disks' changes,
so the gain is not this change's alone. The generator's pools ran empty, so half of the attempts never reached a gateway,
and the last failure came 10 s after the spike.

## What remains

With encryption and direct writes, the nearby nodes took 1,008 µs per upload of 20 KB at 3,000/s, of which the disk threads took 280,
and 569 µs at 7,000/s. The home took 659 and 434 µs. **The targets of 1.3 and 0.7 ms are missed.** At 25,000 uploads/s of 1 KB the nearby nodes
took 171 µs each, but the 12 cores were full and a third of the uploads failed.

Large uploads were profiled and not changed. Of 63 ms on the nearby nodes per 5 MB, MD5 took 12, TLS 7.5, sockets 6 and copies 4, of which
1.5 would be saved by passing a large frame on in pieces. At 120 uploads/s of 750 KB, the nodes took 12.5 ms, with 77 switches.
