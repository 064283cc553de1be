# A restore keeps the objects of a bucket that was deleted since

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** A cold copy of the home was restored after one of its buckets had been deleted. The other region's map won,
so the objects gave `NoSuchBucket`, but their rows and bytes stayed past `erase_deadline`, and no command deletes them.
One had been pending at the copy, so `status` kept warning of its extent and `fsck` kept exiting with 1, while
`lost-keys` listed nothing.

**Cause.** DeleteBucket requires an empty bucket, so nothing removes the object rows of a bucket that the map lacks.

**Why it is open.** No fix was attempted. The obvious one, deleting such rows after a resume, risks worse: the map also
lacks a bucket whose creation it has lost, and an operator may have restored the copy for exactly those objects. A safe
fix needs an operator's command that deletes the rows or restores the bucket.

**Test.** `LostCommitsTest.removesTheRestoredRowsOfADeletedBucket`, an expected failure.
