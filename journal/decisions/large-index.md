# An index far larger than its cache

## Problem

Commit, lookup and listing p99 at 100 million objects should be within 5 ms of their values at
1 million, in at most 250 bytes per object.

## Method

The steps of an earlier `benchmarks/index.sh`, run one at a time: one process, four shards with **one voter each**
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

## On separate machines

Three virtual machines of 8 cores each loaded both sizes, with ZGC, and ran one round. p99 in ms:

| Operation | 1 million | 100 million | At most 5 ms slower |
|---|---|---|---|
| Lookup, 5,000/s | 21.3, 1.7, 4.2 | 6.6, 0.7, 4.5 | 3 of 3 |
| List 1,000 keys, 100/s | 12.8, 14.5, 4.5 | 10.1, 3.6, 7.4 | 3 of 3 |
| List 1,000 common prefixes, 10/s | 34, 32, 16 | 401, 423, 396 | 0 of 3 |

The hosts' noise exceeds the differences. In the warm-up, straight after the eviction, 1,000 keys took 14 to
25 ms, and in two of six warm-ups 13 and 78 of the 100 listings with a delimiter failed. Rows took 87 bytes
per object, and a restart 2.4 to 4.1 s.

**Commits have no figure at this size.** The benchmark invented its session id, which a shard refuses after a
restart. Its correction opened a session for every loaded object, so a second attempt never finished loading.

## Rebuilding a replica

For a shard of 3 million objects, the copy took about 2 of 13 s. The rest was the replay of the log since the
snapshot, which can reach 512 MiB. A leader now takes a snapshot before it admits an empty replica. It also
counts the log that it found at its start, which it had ignored.

| 25 million objects, three machines | Time | The new replica's log |
|---|---|---|
| The existing snapshot | 19.9, 21.8, 25.1 s | 128, 199, 28 MiB |
| A new one, above 32 MiB of log | 18.5, 17.4, 21.7 s | 1, 1, 28 MiB |

The third machine took no snapshot, so its 3.4 s are noise, and as large as the others' gain. Most of the
difference from 182 s therefore comes from a quiet machine, and from followers that no longer read a new key's row.

## Prefetching a write's row

A commit read its key's row on the loop, which for a random key is a filter block from disk. Once a shard
exceeds the block cache, its leader now tries the cache alone, and on a miss reads the row on another thread
before it proposes the write. A batch delete does the same for all its keys.

**Its gain is not shown.** With 20 million objects on a shared machine, in the first 10 s after a start and an
eviction, the commit p99 was 10.1, 5.7 and 5.7 ms with it, and 5.7, 5.3 and 5.6 ms without. The p99.9 was 290, 259
and 17 ms against 22, 11 and 23 ms, which was not diagnosed. That index's filters fit the cache. The change is
meant for filters that exceed the memory, and should be removed unless it gains there.

## One shard of 100 million objects

The sections above had four shards of 25 million in key order. `ShardLoader` now fills one shard through the state machine, without a log, in 16.5 minutes. It puts nine in ten objects in key
order and the rest in random order, which leaves every level with the whole key range. The tables took 90 bytes per object.

Commits and lookups ran together at 5,000/s each, after an eviction of the page cache. The machine and its disk were shared, with a load average of 50 to 300 on 32 cores, and identical
intervals of 10 s had a p99 from 4 to over 400 ms. So **only the calm intervals say anything, and only as upper bounds.** Runs in which a small shard beside it also took hundreds of ms are left out.

| Phase | Commit p99, ms | Lookup p99, ms |
|---|---|---|
| 1 million objects, two calm intervals | 3.2, 3.6 | 2.3, 2.5 |
| 100 million, the three calmest intervals | 4.5, 4.8, 4.9 | 3.6, 4.2, 4.0 |
| Other intervals | 10 to 408 | 8.5 to 64 |
| The erasure cycle, 23 intervals | 4.9 to 53, median 12 | 3.5 to 54, median 7 |
| An expiry scan, beside 10 and 9 without it | 12, 29 | 11, 28 |
| 3,400 and 4,800 expiries/s, in the same run | 29, 22 | 24, 20 |
| A rebuild of 60 s into the same process and disk, between 4.9 and 21 without it | 145, then 31 to 44 | 165, then 5 to 40 |

The rebuild and the expiries miss the 5 ms, and no cause was isolated. The rebuild's copy is not throttled, and syncs whole tables of 64 MB on the disk of the leader's log, which separate machines would not share.
An expiry page waits for a read barrier and a commit, so one shard expires about 4,800 objects/s: enough for its share of 12,000 among four.
In two of the busiest runs, most commits of the first 10 s after a cold start failed, in one of them also on the small shard.

### Parallel seeks for a delimiter

| Option | Outcome |
|---|---|
| A row for each directory | It would add a read and a write to every put and delete. Not built. |
| Split the range at table boundaries | 1,000 prefixes span only one or two tables. Not built. |
| One thread that runs ahead and hands out groups | Its own 100 seeks would take most of the 50 ms. Not built. |
| **Search the trie of key prefixes on 16 threads, only to load blocks** | Chosen. The cursor still produces the result alone. |

| 1,000 common prefixes, 10 listings/s, four evictions each | p50, ms | Slowest of 100 |
|---|---|---|
| One seek at a time | 105, 86, 106, 105 | 165 to 175 |
| With `SeekPrefetcher` | 42, 44, 41, 40 | 131, 134, 150, 409 |
| 1 million objects, cached | 18, 19 | 23, 67 |

Both rows of the large shard followed an erasure cycle, which leaves fewer levels; before it, the prefetcher's p50 was 42 to 45. So the median meets 50 ms and the tail does not.
The cursor's own cached seeks take 18 ms. With many shards on a node, their scans already run in parallel, and the gain will be smaller.
