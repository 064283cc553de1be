# A removed standby was never purged

**Found by** a model's review of 0.4.0, and shown on processes by an independent test by a model.

**How it showed.** A standby was removed while its home was cut off, and 1,024 other buckets were deleted. Its rows stayed for good, and `erase --wait` reported a complete erasure.

**Cause.** Only its record in the map makes a home purge a copy, and the oldest of 1,024 records was evicted whether or not its purge had ended.

**Fix.** Removed standbys have their own 1,024 records, and one is evicted only after the map's leader has found all its shards closed and empty. An index node that starts from a backup
now also adds the missing records of its old map's standbys.

**Cost.** One more change of the map for each removal. With 10,000 purges outstanding, a further removal is refused. A copy whose record 0.4.0 has evicted already stays.

**Test.** `DeletionRecordsTest`.
