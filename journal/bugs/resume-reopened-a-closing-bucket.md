# A resume reopened a bucket during its deletion

Found by a model that read the code, and reproduced in virtual time.

**Symptom.** DeleteBucket closes the bucket in every shard, finds it empty, and removes it from the map. A shard that lost
the closing in a resume before that last step acknowledged a write, which would vanish with the bucket.

**Cause.** The resume refused only maps older than the newest, which still had the bucket.

**Fix.** Before it accepts a write, the shard closes each bucket whose attempt the map's leader shows as running. Another
home reopens buckets whenever that leader answers, so one closed bucket no longer stops all its writes until then.

A first version also closed by the node's own copy, which [closed a live bucket](unconfirmed-map-closed-a-live-bucket.md).
So without the map's leader, [the gap remains](resume-fenced-with-a-stale-map.md).

**Test.** `LostCommitsTest.closesABucketWhoseDeletionIsStillRunning`, which fails without the fix.

**Cost.** After each change of the map, the leader of a shard that has resumed reads its bucket rows.
