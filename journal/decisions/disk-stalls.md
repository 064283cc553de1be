# Why the disk stalls at 10,000 uploads a second

**Problem.** On a quiet 32-core virtual machine, 18 to 36% of 10,000 uploads/s of 20 KB failed, and 250 uploads/s of 750 KB had
a p99 of seconds. Syncs took 50 to 80 ms on average, and the disk stalled near 1 GB/s for an unknown reason. All 13 nodes share that
disk: a virtio device with one queue, and ext4 without a journal, mounted with `discard`.

**Method.** `upload-cost.sh` with 15 to 20 s of small uploads, 10 to 12 s of warm-up and as much of measurement. For 5 s of that,
`perf record -e block:block_bio_queue` and `/sys/block/vda/stat` gave each thread's requests. Every figure is one run. Each of
the four series ran on another virtual machine, so compare only within a series.

There are three causes. We stopped at the first two, and believed for two series that they were all.

## The device

A C program with direct writes from huge pages, 1.5 s per pattern:

| Pattern | MB/s | p50; p99, ms |
|---|---|---|
| 8 threads overwrite 4 KiB, unsynced; synced | 173; 79 | 0.2; 0.3 and 0.4; 0.8 |
| 16 threads, synced 32 KiB: overwrite; append; append after `fallocate` | 554; 349; 383 | 0.9; 1.9 and 1.4; 3.2 and 1.2; 3.4 |
| 4 threads, synced 1 MiB: overwrite; append | 3,660; 3,214 | 1.1; 2.0 and 1.2; 2.5 |
| The same appends, while full files of 64 MiB are deleted | 1,276 | 2.5; 30 |
| Five journals at 655 MB/s, beside 956 MB/s of writes of 1 MiB | | 0.5; 2.0 |

It behaves like one server that takes 23 µs per request and 0.23 ms per MB. A discard takes 0.45 ms per MB, twice as long as the write.

## Cause 1: discards

At 10,000 uploads/s the nearby nodes wrote 640 MB/s and discarded 379 to 521 MB/s. The discards came from the writing threads, not from
the deleting one. A new replica took a pooled file of 128 MB, ended early, and truncated it. Late appends end extents early, so each
stall caused the next. Unused pooled files were also deleted whole, several at once.

| Option | Verdict |
|---|---|
| Seal the file with its surplus | After a crash nothing would truncate it, and deleted bytes would stay for the replica's life. |
| The same, with a marker file | A new kind of file, which release 0.3.0 would ignore. |
| **Keep the surplus and the `open-` name until the replica is deleted, or for 30 s** | No new format, since a start truncates open files. |
| **Free blocks 2 MiB at a time, and pause for seven times as long as the step took** | It needs no knowledge of the device, and costs nothing where freeing is fast. |

The nearby nodes' discards fell to 153 MB/s at most. Those were spare files that had expired after 10 s while others were in use. The pool is now
emptied only when nothing uses it, and the whole device then discarded 24 to 34 MB/s, mostly for RocksDB.

## Cause 2: requests

The device took 25,000 to 28,000 writes a second, which is 60% of its time, and 9,000 to 10,500 of them were the replicas' inodes. Without
a journal, ext4 writes a dirty inode at each sync, even for a new timestamp. Timestamps advance every 4 ms, but at once after a `stat`, and
every write ended with one.

| 1,000 synced writes of 32 KiB in a second | Metadata writes |
|---|---|
| Overwrites with `stat` | 1,005 |
| Overwrites without | 334 |
| Appends | 1,946 |

`InodeId` calls `statx` without asking for timestamps. The journals' inode writes fell from 0.9 per sync to about 0.3. Direct appends gain little,
since few files get two writes within 4 ms.

With the first two changes, 3,000 uploads/s had a p99 of +26 through the journal, for 2.18 ms of CPU. Direct writes had +25, for 2.39 ms; earlier, on another machine, they had +69 to +97.

## Cause 3: the host writes 450 MB/s

Our probes were too short. MB/s in each second, of 1,470 offered:

| Pattern | |
|---|---|
| Appends to new files | 1475, 1479, 1562, 1480, 1480, 1093, 456, 495, 444, 452, 450, 422, 443 |
| Right afterwards, overwrites of the same 2 GiB | 709, 541, 432, 1119, 1478, 1477, 1475, 1476, 1503, 1476 |

The device acknowledges flushes from a cache of about 6 GB, which drains at 450 MB/s. Rewriting cached blocks is free, so a journal's second write
costs nothing here, and we were wrong to count all bytes alike. Either load writes 600 MB/s to replicas and 300 MB/s at home. It thus fills the cache in
about 13 s, unless the replicas keep reusing a few GB. On a memory file system neither load had a failure.

**Both targets are therefore missed on this disk,** and nothing below changed that. Failed uploads at 10,000/s:

| Variant | Series 1, before | 2, on a busy host | 3 | 4 |
|---|---|---|---|---|
| Default: direct from 88 MiB/s per node | 0%, with a p99 of +452 | 45% | 17% | |
| Always direct | 17% | 34% | | |
| Always through the journal | | 61%; 0% with huge pages, with a p99 of +759 | 29% | 17% |
| `gateway.append_interval: 4ms`: default; journal | | | 39%; 30% | |
| The journal, and copies home not slowed | | | | 21% |
| Copies not slowed, and extents of 32 MiB: default; journal | | | | 30%; 42% |
| Default, on a memory file system | 0%, with a p99 of +128 | | | |

The runs differ by when the cache filled, and rank no variant, so the defaults stay. At 750 KB the p99 was +1,903 in series 1, +2,308 and +4,408 in
series 2, +2,804 in series 3, and +23 on the memory file system. With copies not slowed it was +6,116, and +510 with extents of 32 MiB as well.

| Option | Verdict |
|---|---|
| Smaller extents, so that files are reused while they are cached | Not the default. It helped in one run of three, and quadruples the rows and files that a home keeps for good. |
| Reuse the latest deleted file first, for the same reason | Kept, from series 4 on. Its gain was not measured by itself. |
| A replica with over 128 KiB in the journal's queue writes them to its own file | Kept. With every append journaled, the queue's mean wait fell from 85 and 223 ms in series 2 to 2.5 to 7 ms in series 3 and 4, and the disk bytes from 136 to 141 KB per upload to 120 to 128. |
| A log that holds the bytes | Not built. It would save most requests, but write the same 900 MB/s of new bytes. |

The bare program that carried this load on that disk copied only 5 MB/s home. On separate machines, a nearby node's disk takes 120 MB/s of it.
That was not measured.

## CPU

It did not move: 1.4 to 1.8 ms at 10,000 uploads/s, 2.2 ms at 3,000, and 24 to 37 ms at 750 KB. With a memory file system, cores at 250 uploads/s of 750 KB, of 6 in all:

| Threads | Cores |
|---|---|
| Nearby event loops: HTTP, MD5, the cipher and two TLS hops | 1.6 |
| Nearby disk threads; sending the copy home | 0.6; 0.4 |
| Home: receiving and coding; distributing; disk threads | 0.5; 0.3; 0.3 |
| Index and the home's event loops | about 1 |
| Compilers | 0.6 |

In a profile on another machine, MD5 took 1.3 of 26 ms, all copies in user space 1.6, checksums 0.3, and no other function as much as 0.4.

| Attempt | Result |
|---|---|
| `-XX:+UseTransparentHugePages`, 20 KB at 3,000/s | The nearby loops took 2.2 cores against 2.3, which is within the noise. |
| `gateway.append_interval: 4ms` at 10,000/s | 1.72 and 1.75 ms against 1.71 and 1.77, while the disk stalled. |
| Passing large frames on without their copy | Not built: the copy is 0.35 ms of the 26. |

## A test that the surplus broke

`StorageFaultIT` once measured 1.54 home bytes per object byte, against its limit of 1.4. The excess of 5.9 MB equals the surplus of two replicas of 0.2 MB in reused
files of 3.2 MB, and eight repetitions showed such free files at that point; the failed run's files were gone. The test summed the files once, during their documented retention.
Our first replacement also counted free files, and waited for up to 3 minutes. A second reader, a model, found it weaker: its first wait emptied the pool, and so removed the trigger.
It now asserts the limit at once for sealed files, and within 45 s with the open ones. The reader also saw that all three streams of the failed run were rewritten, so the test does not always measure a streamed layout.
