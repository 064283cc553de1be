# An index far larger than its cache

## Problem

Commit, lookup and listing p99 at 100 million objects should be within 5 ms of their values at
1 million, in at most 250 bytes per object.

## Method

The steps of `benchmarks/index.sh`, run by hand: one process, four shards with **one voter each**
(five copies did not fit the disk), fsync on, a 256 MiB block cache, 60-byte keys. Objects are loaded
in key order, at 103,000/s. Each round evicts the index from the page cache, runs each operation for
10 s as a warm-up and then for 10 s measured, at uniformly random keys. The warm-up refills part of
the page cache. The 32-core machine and its disk were shared, with a load average of 22 to 76.

## What failed: reads on the shard's event loop

At 1 million objects every block is cached, and queries on the loop looked free. At 100 million a
listing with a delimiter makes 1,000 seeks per shard, each a disk read, and the loop applied nothing
meanwhile. Hedges then repeated the scans. Ten such listings per second left a backlog in which all
50,000 commits of the next 10 s failed, and lookups had a p99 of 1,043 ms.

Cutting scans into time slices would have protected commits, but kept one disk read in flight per
shard. Instead, lookups and scans now take a RocksDB snapshot on the loop and run in two bounded
thread pools, and scans with a delimiter are hedged only after 1.2 s. No request has failed since.

## Numbers

p99 in ms, three alternating rounds:

| Operation | 1 million | 100 million | Within 5 ms |
|---|---|---|---|
| Commit, 5,000/s | 10.5, 9.9, 7.8 | 19.9, 24.0, 8.8 | 1 of 3 |
| Lookup, 5,000/s | 3.3, 5.4, 1.2 | 10.0, 3.3, 4.6 | 2 of 3 |
| List 1,000 keys, 100/s | 8.2, 8.8, 5.9 | 23.1, 13.4, 9.9 | 2 of 3 |
| List 1,000 common prefixes, 10/s | 37, 32, 37 | 867, 309, 289 | 0 of 3 |

| Measure | Value |
|---|---|
| Rows per object and replica, owner row included, compressed | 97 bytes, beside 3.3 GB of Raft log |
| From the start of `main` until four shards lead, 100 million objects | 4.6 to 6.9 s |
| Rebuild of one shard of 25 million objects (2.3 GB), one run | 182 s |
| Batch deletes of 1,000 keys, one at a time | 93,000 keys/s |
| List 1,000 keys behind 500,000 just deleted ones, p50 / p99 | 4.3 / 93 ms in the first 10 s, then 3.7 / 9.5 ms |

## Open

A commit still reads its key's row on the loop. For a key at a random position that is a filter
block from disk, which probably explains the commit p99. Reading it in the background while the
entry replicates would hide it, for one more thread hand-off per commit. Not tried.

The rebuild ran at 13 MB/s, far below the rate of a plain snapshot copy. We did not split it into
copy and log replay.
