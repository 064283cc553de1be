# Extent writes: a shared journal, direct I/O and reused files

Since 0.4.0 fewer appends use the journal: see [one-write-per-byte.md](one-write-per-byte.md).

## Problem

Every upload waits for three synced appends, so their p99 and CPU are a large part of both main
numbers. The obvious option is group commit per replica file. But each gateway event loop has its own
open extents: at 60,000 uploads/s over 160 loops an extent gets 375 appends/s, so a group would hold
about one append, and every copy of every object would pay for a sync.

All figures are from a 32-core virtual machine (ext4 without a journal, mounted with `discard`)
that was shared with other work, at a load average of 5 to 15. CPU figures include the wake-up of the
event loop, which is expensive there.

## The cost of one sync

A single thread in C, `O_DSYNC` writes of 24 KiB, two runs, idle machine:

| File | Buffered: p50, CPU | `O_DIRECT`: p50, CPU |
|---|---|---|
| Appended to | 515–520 µs, 255–265 µs | 261–293 µs, 110–121 µs |
| `fallocate`d | 358–423 µs, 160–194 µs | 247–258 µs, 90–101 µs |
| Written before | 165–181 µs, 66–85 µs | 151 µs, 50–52 µs |

So the cheapest sync is a direct overwrite, and `fallocate` alone gains little. A small journal
that is overwritten in place gets that price without writing zeros first.

## Journal or files

`benchmarks/storage.sh appends DIR`: 3,000 appends/s of 20 KB over 12 extents, one run each.

| Variant | p50 / p99 ms | CPU per append |
|---|---|---|
| Group commit per file, buffered (`-DnoJournal=true -Dbuffered=true`) | 1.7 / 7.9 | 477 µs |
| Group commit per file, direct (`-DnoJournal=true`) | 1.5 / 7.1 | 346 µs |
| Journal every 2 ms, buffered (`-Dbuffered=true`) | 2.7 / 14.3 | 244 µs |
| Journal without an interval, direct (`-DsyncMicros=0`) | 0.9 / 7.2 | 148 µs |
| **Journal every 2 ms, direct** | 2.2 / 111, then 2.5 / 8.6 | 120, then 128 µs |

The first run of the chosen variant had one stall of 166 ms that did not recur; its cause is
unknown. The journal saves about 200 µs per append, and direct I/O about 125 µs. The interval saves
another 25 µs at this rate, and costs 1.5 ms at the median.

The journal writes small appends twice. Appends above 128 KiB therefore skip it. It also means that
acknowledged bytes can be missing from their file when the disk fills up, so a writer keeps them in
memory, serves reads from there, and pins the journal file until a retry succeeds.

## What slows other files' syncs

The expectation was that home copies slow the index's syncs through the page cache. With 315 MB/s
of 512 KiB appends beside a 4 KiB `fdatasync` every 2 ms (`-DlogSyncs=true`, three runs each):

| Copies | Log sync p99 | CPU per append |
|---|---|---|
| 5 MB/s | 2.4, 4.9 ms | |
| Direct | 7.1, 8.2, 9.2 ms | 650–718 µs |
| Buffered, synced after each write | 7.9, 8.2, 9.1 ms | 930–1,015 µs |
| Direct, 128 KiB writes | 10.0, 11.3 ms | |
| Direct, one write at a time | 9.5, 9.5 ms | |

That guess was wrong: as long as every write is synced, neither buffering nor size nor concurrency
mattered. The benchmark also deleted its full extents, and a separate script showed that this was
the cause. Log sync p99 beside one operation on a 64 MiB file every 250 ms, two runs:

| Operation | Log sync p99 |
|---|---|
| None | 4.6, 2.0 ms |
| Unlink, which took up to 13 ms | 7.1, 12.5 ms |
| Truncate in steps of 4 MiB | 6.4, 5.8 ms, and a worse maximum |
| Write a new file | 3.0, 5.8 ms |
| Overwrite an old file | 1.9, 2.7 ms |

A nearby node deletes as fast as it ingests, so its uploads would meet these stalls all the time.
Deleted replicas' files now go to a pool, and new replicas overwrite them. With 2,500 appends/s of
100 KB over 4 extents, alternating:

| | Append p99 | Log sync p99 |
|---|---|---|
| Delete | 22.0, 20.8, 20.5 ms | 7.5, 9.6, 10.4 ms |
| **Reuse** | 18.8, 5.5, 4.4 ms | 4.6, 3.4, 2.4 ms |

The price is that recovery must search backwards for the end of a reused file, and that deleted
bytes stay on disk a little longer. Home nodes mostly write new files, which costs the index the
"new file" row above; only a separate device for the index removes that.

## The block format

Records with one header per append would need an index, or a scan, before a random read. Fixed
blocks need neither, but an append then rewrites a block that holds acknowledged bytes, and a torn
write could leave a checksum that matches nothing. Padding each group to a whole block would make
offsets depend on timing, and so differ between replicas. Two checksum slots per block solve it for
6 bytes.
