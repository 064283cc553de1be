# A resume reopened a bucket during its deletion

Found by a model that read the code, and reproduced in virtual time.

**Symptom.** DeleteBucket closes the bucket in every shard, finds it empty, and removes it from the map. A shard that lost
the closing in a resume before that last step acknowledged a write, which would vanish with the bucket.

**Cause.** The resume refused only maps older than the newest, which still had the bucket.

**Fix.** Before it accepts a write, the shard closes each bucket whose attempt is running in that map. Another home may
have only its own copy, whose attempt may have failed since, so leaders reopen such a bucket once the map's leader
confirms that. This also ends a wait: one closed bucket used to stop all writes of that home until the map had a leader.

**Test.** `LostCommitsTest.closesABucketWhoseDeletionIsStillRunning`, which fails without the fix.

**Cost.** After each change of the map, the leader of a shard that has resumed reads its bucket rows.
