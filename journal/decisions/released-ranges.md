# How released ranges are stored

## Problem

An extent of 128 MB holds about 6,400 thumbnails. Each delete adds a range to its released set. The
bytes must stay readable for a grace period, and must be erased by a deadline even if more deletes
keep arriving.

## Options

These were compared on paper.

- **A list in the extent row.** Every lookup would parse it, and deleting all objects one by one
  would rewrite it 6,400 times.
- **One row per interval, merged with its neighbours.** A merged interval needs the later of two
  grace periods. Deleting a time-ordered prefix extends one interval again and again, so its first
  bytes would never be erased.
- **One row per release, merged only once erased.** Chosen. Each keeps its own times, and the extent
  row keeps the minimum, which is its position in the task queue. A rewrite merges what it dropped,
  so the rows do not outgrow the live ranges for long.

## Which ranges a rewrite keeps

A worker copies for seconds to minutes while releases go on. The lease records a cutoff time, and the
rewrite omits exactly the ranges whose grace ended by then. A release during the lease gets a time
after the cutoff, even if the leader's clock has gone back. The set is thus a function of the lease,
and the state machine refuses a swap whose length differs from it.

## Defaults

Compaction rewrites a whole extent to erase one thumbnail. With a deadline of one day, 11 PB in which
1% of the extents see a delete each day would rewrite 110 TB a day. The default is 7 days, and a
quarter of garbage triggers it sooner. These figures are estimates, not measurements.
