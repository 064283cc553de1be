# CPU per upload on the data path

**Problem.** At full size the nodes take 89 to 95 cores, and the target is 70. The nearby event loops take 46, and their disk threads 15.

## Where it goes

async-profiler with kernel frames, on 13 nodes and 12 cores of a busy machine, with a real disk. One run each; shares of the nearby nodes.

| Part | 20 KB at 6,000/s | 750 KB at 150/s |
|---|---|---|
| Nearby; home, without the compilers | 560; 403 µs | 10.2; 11.4 ms |
| Kernel | 29% | 29% |
| Of that, switching to and waking threads | 12% | 13% |
| MD5 | 5% | 10%, at 700 MB/s |
| BoringSSL with its copies | 6% | 9%; it encrypts 4.7 GB/s |
| Disk threads | 13% | 16% |
| Sending the copy home; the pacer's reports and probes | 5%; 4% | 10%; 10% |
| Compiled Java | 45%, in which no package has over 6% | 36% |

In a third profile, 8% of the samples were in code that the optimizing compiler had not compiled, mostly one-line methods.

## The journal's limit follows the append's length

A direct append extends its file, so its sync also writes the inode and the allocation. The journal overwrites, and shares its syncs.
Above 88 MiB/s every append went direct, which at full size was 97% of them. `benchmarks/storage.sh` without reuse of files, both variants side by side, once each:

| Appends | Direct: µs each; p50; p99 in ms | Through the journal |
|---|---|---|
| 32 KB at 3,000/s, to 18 replicas | 217; 0.9; 7.8 | **95;** 0.8; 7.5 |
| 64 KB at 2,400/s, to 9 | 220; 1.1; 6.9 | **127;** 1.0; 7.4 |
| 125 KB at 1,300/s, to 9 | 278; 1.1; 6.0 | 219; 1.2; 6.7 |
| 50 KB at 2,400/s, to 3, in memory | 106; 0.2; 3.6 | 117; 0.2; 3.7 |

The saving is about the same at each length, while the price, a second write, grows with it. So the limit now applies to appends of 128 KiB, and
rises in inverse proportion for shorter ones. A busy disk still has long queues written once. At least 1 ms between the journal's syncs took
the first row to 81 µs, for 0.4 ms at the median, and stays a setting.

## JVM options

Four nearby regions of one cluster had different options, and each 4,000 uploads/s of 4 KB. A quiet machine with 32 cores, in memory, six runs.
The figures compare a region's CPU without the compilers with the unchanged region of the same run, 930 µs, over the last 35 s of 100.

| Option | CPU, by run | Compilers' time since the start |
|---|---|---|
| Huge pages for code | −3.5%, −2.6% | same |
| `MaxInlineLevel` 15 instead of 6 | −2.3%, −1.5% | same |
| **Both** | **−3.3%, −3.4%, −4.2%** | same |
| Both, and `InlineSmallCode=2500` | −4.9% | +16% |
| All three inlining limits at their defaults | −5.1%, −4.5% | +51% |
| That, with huge pages | −5.1%, −6.5% | +60% |
| Parallel GC, whose pauses are too long | −5.5% | +8% |
| Level 15, and no checks in Netty's buffers; level 15, and trusted final fields | −2.5%; −1.6% | same |
| Huge pages and level 15, without loop unrolling and predication | −3.1% | −5% |

All regions of a run had the same p99 within 1.4 ms. Shenandoah, with compressed pointers and huge pages for its heap, was no cheaper than ZGC in one run on a busy machine.

Faster code gains less than it should. The loops' wake-ups rose with each gain, from 2.5 to 2.7 per upload, since fewer events waited for the same pass.

## Smaller changes

Each upload asked every node of its home whether its index is full: 0.4% of the nearby CPU with 8 such nodes, and there are 27 at full size.
The health table now keeps the set of those nodes.
