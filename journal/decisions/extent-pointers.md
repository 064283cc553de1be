# Why pointers flip per extent

## Problem

The bytes of an upload move home after the reply, and some record must say where they are. The
obvious place is the object's row, with one replication task per object.

## Options

| | Pointer in the object row | Pointer in an extent row |
|---|---|---|
| Index commits per upload | at least three: commit with task, flip, clean-up | one |
| At 60,000 uploads/s | 180,000 a second or more | 60,000, and a few hundred for extents |
| Tasks in a 6.75 TB backlog | 130 million at 52 KB | about 50,000 at 128 MB |
| A late copy after an overwrite | must be fenced by version | never writes an object row |
| Syncs | one file per object | one per group of appends |
| Erasure coding of thumbnails | fragments of 3 KB | whole extents |

Measurements taken before the design put the CPU floor of a 20 KB upload at 107 µs with batched
writes and at 860 µs with one fsync per object. The best peer needs 7.2 ms, so a tenth of it is
720 µs: less than the floor of the per-object design. The same measurements put one Raft group at
p99 22 ms for 60,000 records a second, which leaves no room for three times as many.

Only the extent design was built, since the other misses both main targets by arithmetic.

## Costs

A read resolves two rows, though in one round trip. A deleted object leaves a hole, so space comes
back by compaction, and the index needs owner rows to decide what is live after a gateway dies.
