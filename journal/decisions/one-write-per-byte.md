# One write per byte, and no hand-off for an append

**Problem.** Release 0.3.0 wrote every upload of up to 1 MiB twice on each of its three nearby nodes: to
the journal, and later to the replica's file. That made 8.4 disk bytes per byte at 20 KB and 7.5 at 750 KB.
At 10,000 uploads/s the one disk of the test machine was the limit, and appends waited 4 s in the journal's
queue. The journal was built to share syncs, but a group held little more than one append.

Cluster figures are from 13 nodes on 12 cores of a machine whose other cores and disk were busy (load average
45 to 90), once each. Counts are reliable there, CPU times are good to about 15%, and latencies say nothing.

## A log that holds the bytes, or direct writes

| Design | Verdict |
|---|---|
| **Each append goes to its replica's file** | No new format, since large appends always did this. It costs one write per replica and batch, and 4 KiB for the rewritten last block. |
| A log holds the bytes until the replica is deleted | Not built. It needs an index of entries, recovery of gigabytes, and a new feature version. A backlog outlives the log, so bytes would be written twice just when the disk is busiest. Its sync costs what the journal's does, so the journal is its upper bound below. |

| Per upload, nearby nodes | Journal | Direct |
|---|---|---|
| 750 KB at 120/s: KB to disk | 4,633 | 2,636 |
| The same: µs of the writing threads | 2,129 | 1,632 |
| 20 KB at 3,000/s: KB to disk | 123 | 84 |
| The same: µs of the writing threads; their wake-ups | 164; 4.7 | 268; 7.0 |

The direct runs include the first seconds, in which a node still uses its journal. **At 20 KB, direct writes
cost more CPU,** up to 100 µs per upload; some of that is completion work that left another thread.
They make 1.3 writes per upload against 0.85, and most of them extend a file. That cost falls as
batches grow, while the journal's second write is per byte.

We still made direct writes the rule for every fast disk. **That lengthened the tail.** One run on a quiet 32-core
machine, with 20 KB:

| Uploads/s | 0.3.0 | All appends direct |
|---|---|---|
| 3,000 | p99 +24 to +41 ms; 168 KB to disk | p99 +136 ms; 111 KB; 1.8 replica syncs per upload |
| 6,000 | p99 +72 to +98 ms | p99 +380 ms |
| 10,000 | 26 to 46% fail | 27% fail |

The replicas' syncs had a p99 of up to 50 ms. The likely cause is their number, and that each writes the inode too;
other changes were in that build as well. So appends of up to 128 KiB use the journal again, until a node takes
88 MiB/s of them, which is 7,500 uploads/s in that cluster. `storage.journal_bytes_per_second` moves that limit.
The log that holds the bytes would have the journal's few syncs and single writes, and is the next thing to try.

## Telling a fast disk from a slow one

On a hard disk, eight writers would wait for eight seeks. The journal therefore takes all small uploads on slow devices.

The first rule went both ways: it returned to the journal when fewer than 4 of 32 writes took under 1 ms.
**That was wrong.** At 7,000 uploads/s the saturated SSD looked slow, the nodes doubled their writes, and the
journal's queue reached 1.9 s. The second rule went one way, after 16 fast writes of 32. On a host that stole
three cores, some nodes never got there. The present score needs a quarter.

## io_uring or a disk thread

A loop in C waits in `epoll` for each synced direct write of 64 KiB. CPU in µs and context switches per write,
two runs:

| File | Disk thread, with `stat` | io_uring | io_uring with a linked `statx` |
|---|---|---|---|
| Overwritten | 57, 63; 5 | 31, 24; 1 | 56, 50; 3 |
| Extended | 85, 69; 5 to 6 | 82, 67; 5 to 6 | 94, 94; 6 |
| Extended after `fallocate` | 76, 76; 5 | 41, 34; 1 | 66, 53; 2 to 3 |

io_uring gains only without the `stat` that detects a deleted file, since the kernel runs `statx` and extending
writes on its own worker threads. A `stat` on the event loop could hang with its disk. Part of the remaining
gain is the flush, which moves to kernel threads that these figures omit. It was not built into the node.

## No thread for the replicas

An append or a read spends microseconds in the replicas' state, but crossed that thread twice. Putting the state
on the first event loop suits small appends, and burdens that loop with all reads and large appends. A
`SerialScheduler` runs it on whichever thread has work. Wake-ups of the thread that received appends fell from
3.2 to 1.7 per upload of 20 KB, and from 9.8 to 5.2 at 750 KB. At 5 MB in the home region, its 51 wake-ups and
4.9 ms vanished, but the disk and `bulk` threads took 3.4 ms more in that run.

Disk threads are now woken last in, first out. No gain was measurable: 245 µs per upload against 242.

## Copies yield to uploads

With single writes, 250 uploads/s of 750 KB still saturated a quiet machine's disk at 0.9 GB/s, and syncs took
395 ms. A third of that traffic is the copy home. Its sources now slow their reads in proportion to the delay
of their uploads' syncs, which slows the targets' writes too. Repairs are not slowed. The gain was not measured by itself.
Scrubber pauses of three times each read's duration were reverted unmeasured, after they had exposed
[a stall of compactions](../bugs/compactions-stall-in-a-filled-headroom.md). I/O priorities and smaller bulk writes had failed
[before](large-uploads.md).

## A latent fault

`PowerLossTest` failed for one seed after an unrelated change had shifted its random numbers. A pooled file was
renamed and overwritten, and a power loss undid the rename, so a deleted replica returned as a corrupt one. The
new name is now synced first.

## The coder

GB/s of input on one busy core, for inputs of 2 MiB that are cached and not, before and after the data cells became
views of the input:

| Instructions | 6+2 before | 6+2 after | 4+2 in 16 KiB cells before | After |
|---|---|---|---|---|
| AVX-512 | 7.9, 5.3 | 7.4, 4.0 | 4.8, 4.0 | 4.8, 4.0 |
| AVX2 | 3.4, 2.9 | 2.1, 2.0 | 2.4, 2.6 | 2.2, 1.9 |
| SSE | 4.0, 2.5 | 3.2, 2.6 | 3.2, 2.6 | 3.9, 2.5 |

The runs differ by more than the change, which thus shows no gain here; it saves the buffers. No instruction set
has a cliff. Coding takes 0.15 to 0.4 ms per 750 KB, so the kernel stayed.

## What remains per byte

One TLS hop costs about 1.5 ns per byte: 0.45 in the kernel's TCP, 0.4 in AES-GCM, 0.25 in BoringSSL's copies and
the rest in frames and Netty. An upload from afar makes 4.2 hops, which is 4.7 ms at 750 KB. MD5 adds 1.4 ms, and
blocks, disks and coding about 2.3 ms.

## Against 0.3.0 on a quiet machine

20 KB at 3,000/s, two alternating runs of each, on ext4 mounted with `discard`:

| Appends | CPU, ms | p99 | Disk, KB |
|---|---|---|---|
| 0.3.0 | 3.40, 3.41 | +22, +39 | 162, 168 |
| All direct | 2.42, 2.38 | +69, +97 | 114, 112 |
| All through the journal | 2.34, 2.23 | +25, +53 | 163, 163 |

So at this rate direct writes save only disk bytes. At 10,000/s they cut those to 111 to 115 KB, and 18 to 36% of the uploads still fail, as
with 0.3.0: a sync then takes 53 to 82 ms on average. [disk-stalls.md](disk-stalls.md) has the causes.

The scrubber's longer pauses were removed again. Their gain was never measured, and their timing exposed
[a stall of compactions](../bugs/compactions-stall-in-a-filled-headroom.md).
