# A recreated bucket reused a key's date

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Within one second, a client put and deleted a key, deleted and created the bucket, and put the key
with other bytes. `If-Modified-Since` with the old date gave 304, and `If-Unmodified-Since` gave 200.

**Cause.** `ModificationDates` keeps the dates of deleted keys by bucket id, and the new bucket has another.

**Fix.** From feature version 3, the map's record of a deleted bucket has a hash of its name. CreateBucket waits for
one second after it has seen such a record, so the two versions fall in different seconds.

**Test.** `BucketTest.recreatesABucketOnlyOneSecondAfterEachDeletion`. Without the fix, 207 ms pass.

**Cost.** One second and one round trip, for a name among the last 1,024 deleted buckets.

## With a leader whose clock is behind

The wait did not cover a leader whose clock is behind by more than the time between the two puts. The new key can be in
another shard or home, so the date travels through the map.

**Fix.** From feature version 3, each shard keeps the latest date of a bucket's deleted objects, and returns it when the
bucket closes. The map's record of the deletion keeps the maximum, a successor of that name inherits it as
`minimum_date_millis`, and each write carries that. The shard treats it like the date of the key's previous version. Records
beyond the last 1,024 merge into one date, which every new bucket inherits.

The shard's existing maximum over all buckets was rejected, because a wrong date in one bucket would misdate the others.

**Tests.** `LeaderClockDateTest.keepsDateOfVersionInDeletedBucket`; `ModificationDateTest.aCloseReturnsTheLatestDateOfTheDeletedObjects`
and `datesNoObjectBeforeTheMinimumOfItsBucket`; `BucketTest.passesTheLatestDateOfAllShardsToEachSuccessor` and
`keepsTheDateOfAnEvictedDeletionRecord`.

**Without the fix.** If the shard neither records nor applies the date, the first three fail: the "date in the recreated
bucket" goes back three minutes. If CreateBucket does not inherit it, the "minimum date" is 0 instead of 3000.

**Cost.** One small row per shard and bucket, which a delete reads and may write. Up to 8 bytes in each deletion record, in each
bucket that inherits a date, and in each of its writes. Until the leader's clock passes an inherited date, every object of that
bucket gets this date and its mark. Objects that were deleted before feature version 3, or lost with their home, have no recorded date.
