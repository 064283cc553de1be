# Version rows and usage counters

## Problem

A mistaken delete was final, and a bucket's size took a listing. Both need work at every change of a key, as will events,
tags, expiry and a standby. Puts, completions, deletes and purges each changed rows themselves. A listing must not slow down
with markers or versions, and replicas must stay identical beside 0.3.0.

## One function

`applyObjectChange` takes the key's state before and after: its newest version, and at most one older version. That
covers every case, including a suspended put that demotes one version and destroys another, and it will cover a tag change on a
noncurrent version. Rows, releases and counters follow from the difference.

The first draft numbered the new version before it called that function. 0.3.0 numbers the releases first, from the same
counter, so two replicas would have given one overwrite different versions. This was found by reading, before any run.
`ReleasedLogTest` now compares the results and rows of 3,000 random steps with a digest from the state machine of 0.3.0.

## Where versions live

Only the chosen layout was built.

| Option | Outcome |
|---|---|
| All versions in the object table | Every listing passes markers and versions, and old rows need a migration. |
| A version table, searched for the newest marker and the null version | A suspended put scans all versions of its key. Deleting markers newest first passes all earlier tombstones each time. |
| A version table, and a head row per key that has either | Chosen. One more point read per write, in versioned buckets only. |

A version that becomes current again keeps its date, so `If-Modified-Since` with the destroyed version's date would give 304. It
therefore records when it was restored.

## Counting existing objects

| Option | Outcome |
|---|---|
| One snapshot per shard, minus the changes in it | Hours on one snapshot, which pins files, and a new leader starts again. Not built. |
| The leader counts a page, and logs the sum | Writes to that page between the read and the command need a second set of counters. Not built. |
| A command makes every replica count the next 500 rows | Chosen. The log orders it with the writes. Followers read those rows on their applying thread. |

The cursor is per shard, so a bucket that is created during the count may wait for larger ones with lower ids.

## Measurements

One state machine on RocksDB with the default options, without Raft, on a machine with a load average of 25 to 80.
Thread CPU per put of a new key, four puts per batch, 200,000 puts, four alternating rounds after a warm-up:

| | Rounds, in µs |
|---|---|
| No counter | 7.03, 6.79, 7.05, 7.04 |
| Counter | 6.83, 7.37, 7.66, 6.97 |
| Counter, versioning enabled | 10.62, 11.55, 10.91, 11.63 |

The counter's mean cost is 0.2 µs per replica, which is within the noise. Versioning adds 4 µs: every replica reads the
object row and the head row. Whole uploads were not measured.

One shard's scan for 1,000 objects, as the median of 21, from one run each:

| Before the scan | Without a flush | With the flush below |
|---|---|---|
| Nothing | 0.46 ms | 0.84 ms |
| A million versions of one key | 1.15 ms | 1.30 ms |
| A million markers: at once, and 5 s later | 83 ms, 25 ms | 77 ms, 0.50 ms |
| A million unversioned deletes: likewise | 41 ms, 9 ms | 30 ms, 0.51 ms |

The guess that a separate table is enough was wrong: the deleted object rows leave tombstones. Compaction on deletion removes
those in table files, but the last ones stay in the memtables of a quiet shard. A manual flush took the 25 ms to 0.94 ms. So a
snapshot's cursor now has a limit of 10,000 skipped rows per step. On reaching it, the cursor starts a flush, at most one in
10 s, and continues without the limit. Listings in the first seconds after a mass delete were still slow.

## Remembering empty ranges

`ExpiryBenchmark` lists 1,000 objects of a shard with 2.5 million, directly after each change. One run each on a shared host, as the first listing and the median of 21:

| Before the listing | Only the flush | Scans remember their gaps | Writes do too (chosen) |
|---|---|---|---|
| Nothing | 1.0, 1.1 ms | 1.4, 1.2 ms | 5.8, 1.0 ms |
| A million deletes | 149, 148 ms | 522, 1.0 ms | 2.8, 0.6 ms |
| A million markers | 350, 113 ms | 232, 1.0 ms | 0.9, 0.5 ms |
| Then a million versions of one key | 78, 60 ms | 1.8, 1.0 ms | 1.8, 0.7 ms |

`EmptyRanges` holds up to 256 key ranges without a row, and a put splits the range that it falls into. After each 1,000 deletes in a table, the writer
looks for the gap that starts at the lowest of them. That finds deletes in key order, as from `rm --recursive` or a lifecycle rule. After deletes in random order, the first
listing still passes the tombstones once.

RocksDB's `min_tombstones_for_range_conversion` does what the middle column does, by writing range tombstones. It was not tried: a fix of its visibility
(facebook/rocksdb pull request 15015) was still open, and a mistake there hides rows from every read, while one here cannot change what is stored.
