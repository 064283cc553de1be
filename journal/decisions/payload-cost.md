# CPU per payload byte

**Problem.** An upload of 750 KB costs as much CPU as on the peers, and the target is half. A byte
was copied about 30 times, so we expected that removing copies and allocations would close much of
the gap. That guess was wrong: the changes below gain a few percent, and the target is **missed**.

## Where it goes

async-profiler on 13 nodes with production's options and four event loops, 100 uploads/s of 750 KB,
25 s after the start, on a loaded machine, before any change:

| Cause | Share |
|---|---|
| Raft and RocksDB | 16% |
| JIT compilers | 15% |
| Waiting and waking: `epoll`, `eventfd`, the disk threads' queues | 12% |
| TLS | 9% |
| Kernel TCP | 8% |
| Collector | 4% |
| File system calls | 3% |
| MD5 | 3% |
| Allocating and zeroing buffers | 3% |
| Copies into frames and blocks | 2% |
| Reed-Solomon; CRC32C | 1% each |
| RPC, gateway, storage and index logic, and the rest | 23% |

All checksums together are 1%, so none was removed. Copies, allocations and coding are 6%. At this
rate the cost follows messages and wake-ups on cold caches, as it does for small uploads.

## Changes

- **Blocks.** The disk threads encode and verify blocks, in one aligned buffer each, where the event
  loop allocated a buffer for every operation. Those buffers had the pooled allocator free and zero
  whole chunks again and again. Journaled appends and whole cells are no longer copied, and the
  scrubber verifies without an output.
- **Frames.** Small frames share one buffer. Large payloads are encrypted in writes of 256 KiB, and
  read in as much. A payload has its own buffer, so that 1 MiB fits the pool.
- **Threads.** One thread owns the replicas, and another runs copies with their coding.

One hop alone: a client appends to a storage node over TLS on loopback, and reads everything back.
CPU of the event loops and disk threads in µs per append, after 12 s of warm-up. The variants ran
side by side on a loaded machine, three times, so compare the figures of one position.

| Variant | 100 KB at 400/s | 750 KB at 60/s | 1 MiB at 50/s |
|---|---|---|---|
| Before | 840 / 802 / 865 | 3,629 / 3,678 / 4,453 | 4,929 / 5,430 / 5,058 |
| Blocks | 880 / 801 / 881 | 3,612 / 3,793 / 4,457 | 4,830 / 5,078 / 5,063 |
| Blocks and frames | 812 / 779 / 848 | 3,569 / 3,607 / 4,469 | 4,861 / 5,115 / 5,099 |
| Both, with the pooled allocator and no access or bounds checks | 864 / 805 / 894 | 3,804 / 3,913 / 4,687 | not run |
| Both, with default inlining | 839 / 767 / 875 | 3,602 / 3,622 / 4,511 | not run |

In that hop, kernel TCP takes 21%, BoringSSL 18% and the file system 9%. Half of BoringSSL's share is
AES; it also copies each byte three times, which only kernel TLS would avoid.

Whole clusters of 13 nodes, on a dedicated machine with 32 virtual cores. Four clusters ran at once
on eight cores each, and the upper and lower four rows alternated. Milliseconds per upload, with the
copy home and the compilers, 25 s after the start:

| Variant | 750 KB at 70/s | 100 KB at 500/s |
|---|---|---|
| Before | 43.2 / 46.7 / 46.2 | 10.9 / 9.3 / 10.6 |
| Blocks | 40.0 / 36.7 / 44.5 | 10.5 / 10.5 / 10.7 |
| Blocks and frames | 40.8 / 44.7 / 44.0 | 10.3 / 10.6 / 10.3 |
| The same on a later commit, with the shards' own loops | 44.7 / 37.2 / 45.0 | 10.8 / 10.9 / 10.7 |
| That, with the storage threads | 57.5 / 43.6 / 43.0 | 10.8 / 10.6 / 10.3 |
| Threads, pooled allocator without checks | 54.6 / 39.0 / 44.6 | 11.5 / 10.1 / 11.2 |
| Threads, default inlining | 49.8 / 48.6 / 51.8 | 12.2 / 12.7 / 11.8 |
| Threads, transparent huge pages | 57.9 / 43.7 / 40.8 | 11.2 / 10.3 / 10.4 |

Running four at once was a mistake. They shared one disk and the cores' caches, the load average
passed 60, and the totals are far above those of one cluster. The series bounds the effects, and
does not compare with the peers. Blocks and frames together gain 4 to 6% at 750 KB in each round,
which is less than the runs differ, and the single hop shows only 0 to 2%.

## Decisions

- **The JVM options stay.** The 10 to 12% of an earlier prototype did not appear. The pooled
  allocator was no faster even without its checks, which also turn a buffer bug into an exception
  and not into wrong bytes. Default inlining raised the compilers from 1.5 to 3.3 ms per upload of
  100 KB in a node's second minute, and saved nothing yet. A node that has run for hours was not measured.
- **The journal keeps its limit of 128 KiB.** Encoding and checksumming its groups took 1.4% of a nearby
  node at 100 KB, and a sync of each append's own costs 200 µs (`extent-writes.md`).
- **The storage threads are for isolation.** They cost no measurable CPU, and their effect on the
  tail was not measured. The `storage` thread also serves the connections for small appends. On
  separate machines at 3,000 uploads/s of 20 KB, alternately, that lowered nearby CPU from
  998 / 1,002 / 1,004 to 900 / 962 / 880 µs per upload, and the wait for the syncs from 8.5 to 6.8 ms.
  The price is that one core decrypts all of a node's appends of up to 1 MiB.

## The peers

`peer.sh minio` never gave a figure, for two reasons. In a container MinIO waits forever for its
endpoints to resolve to a non-loopback address. And while it starts, it answers 503 with a
`Retry-After` that curl's retries obeyed. The script now uses a network namespace and polls.
