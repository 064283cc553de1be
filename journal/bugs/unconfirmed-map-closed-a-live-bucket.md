# A resume closed a live bucket for good

Found by an independent tester, a model that wrote none of the code, in the first version of
[another fix](resume-reopened-a-closing-bucket.md).

**Symptom.** The first home was destroyed during a DeleteBucket of a second home's bucket. At the second home's next power
cut, its shards closed that bucket, and nothing could reopen it.

**Cause.** Without the map's leader, the recovery closed each bucket that its node's copy showed as being deleted.

**Fix.** It closes buckets only as the map's leader has them.

**Test.** `LostCommitsTest.anotherHomeKeepsABucketOpenWhoseDeletionDiedWithTheMap`. Without the fix, both cases fail with
"The bucket is deleted or being deleted".

**Cost.** If the first home was only cut off and the deletion went on, a shard that had lost the closing accepted writes until it
learned the outcome. [Closing it to writes only](cut-off-home-lost-a-bucket-deletion.md) has since ended that.
