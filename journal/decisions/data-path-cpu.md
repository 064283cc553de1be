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

At full size, with coded batches, one run each on the same machines:

| | Cores | p50 | Written to the disks |
|---|---|---|---|
| Every append direct | 110 | +58 | 5.9 GB/s |
| **91% through the journal** | **103** | +54 | 9.1 GB/s |

Other machines had sustained only 7.7 GB/s. Diverting long queues does not suffice there: by arithmetic, a replica that gets 3 MB/s has 128 KiB queued
only after 43 ms. So once the journal spends half of its time in writes of 8 ms or more, the limit is the same for all lengths for 10 s.
That takes about 140 ms, which recur every 10 s while the disk stays too slow for both writes. It is tested in virtual time, and was not measured on a saturated disk.

Segments of 32 MiB instead of 8 took the replicas' writes from 31 to 20 µs per append of 40 KB, with 28 replicas, in two runs each. The totals were 157 and 160 against 159 and 149 µs, so the size stays.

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

## What failed, or was not built

| Attempt | Result |
|---|---|
| Timer slack of 0.5 and 1 ms on the loops, so that timers share the wake-ups of sockets | Switched in one cluster, at 4,000 uploads/s of 4 KB. The loops took 635, 601 and 503 µs without it, 600, 550 and 551 with 0.5 ms, and 607 and 508 with 1 ms. The machine's speed varied more, and the wake-ups did not fall. |
| Each data loop pinned to a core | 640 and 515 µs in the same series |
| Paced writes of up to 8 ms while the link has room | Two regions side by side, 100 uploads/s of 750 KB each, once: the sending thread took 1,730 against 2,068 µs, which is 1% of the total. Not kept, since it lengthens the link's bursts and does nothing for a full link. |
| A faster coder | It codes 15 GB/s of cached bytes with AVX-512, and 6.5 with AVX2. Coding takes 0.9% of a nearby node whose batches are coded. |
| A TLS record layer of our own | Not built. BoringSSL's copies are 1.6% of all CPU, and Netty's handler about 4%. |
| Files whose blocks are allocated as written, by `FALLOC_FL_WRITE_ZEROES` | These devices do not support it. |
| Longer appends for the copy home | We guessed that they were 170 KB. A unit is a whole stripe, so they already have up to 512 KiB. |

## What stands in the way

**A loop's cost per upload follows its rate, not its code.** On the quiet machine, a node's loops took 0.58 cores for 800 uploads/s of 4 KB:
2.5 wake-ups of 290 µs each per upload. At 4,000/s of 1 KB they [take 150 µs](run-to-completion.md) per upload, since a pass then handles several.
The likely cause is instruction cache misses, but these machines have no performance counters to show it. Only waiting makes uploads share passes
and messages at a lower rate, and that costs latency.

**750 KB on 12 ms** is out of reach of the data path alone. At 150 uploads/s, the index's threads took 5.8 of 21.6 ms, and the home's gateways and the pacer 2.4,
none of which follows the bytes. MD5, TLS, sockets, copies and disk calls on the nearby nodes took about 4.4.

**70 cores at full size are missed,** with 103 against the 105 of release 0.4.0 on the same machines. The disk threads fell from 18 to 14, and the nearby loops take 49.
With coded extents, sending the copy home rose from 4.8 to 6.5 cores, and receiving it from 4.0 to 5.2. A stripe of 3 MB now takes eight reads instead of three; longer reads were not tried.
