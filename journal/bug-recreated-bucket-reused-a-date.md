# A recreated bucket reused a key's date

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Within one second, a client put and deleted a key, deleted and created the bucket, and put the key
with other bytes. `If-Modified-Since` with the old date gave 304, and `If-Unmodified-Since` gave 200.

**Cause.** `ModificationDates` keeps the dates of deleted keys by bucket id, and the new bucket has another.

**Fix.** From feature version 3, the map's record of a deleted bucket has a hash of its name. CreateBucket waits for
one second after it has seen such a record, so the two versions fall in different seconds.

**Test.** `BucketTest.recreatesABucketOnlyOneSecondAfterEachDeletion`. Without the fix, 207 ms pass.

**Cost.** One second and one round trip, for a name among the last 1,024 deleted buckets.

**Still open.** The wait does not cover a leader whose clock is behind by more than the time between the two puts
(`LeaderClockDateTest.keepsDateOfVersionInDeletedBucket`). The new key can be in another shard or home, so the
deletion would have to carry the shards' latest dates into the map. That was not tried.
