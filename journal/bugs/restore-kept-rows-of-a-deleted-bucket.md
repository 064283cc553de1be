# A restore keeps the objects of a bucket that was deleted since

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A cold copy of the home was restored after one of its buckets had been deleted. The other region's map won,
so the objects gave `NoSuchBucket`, but their rows and bytes stayed past `erase_deadline`, and no command deletes them.
One had been pending at the copy, so `status` kept warning of its extent and `fsck` kept exiting with 1, while
`lost-keys` listed nothing.

**Cause.** DeleteBucket requires an empty bucket, so nothing removes the object rows of a bucket that the map lacks.

**Fix.** The change of the map that removes a bucket also records its id. The leader of a shard that has resumed closes
such a bucket and deletes its objects, which releases their bytes (`BucketRecovery`). Three checks protect live buckets:

- Only that record counts. A map also lacks a bucket if it is stale, or has lost the creation.
- The map's leader confirms the record before each page, since a resume of the map can abandon a copy that has it.
- The state machine ignores the command unless the bucket is closed.

**Tests.** In `LostCommitsTest`, `removesTheRestoredRowsOfADeletedBucket` and
`releasesEveryPageOfADeletedBucketAndNothingOfItsSuccessor` fail without the fix. The checks have
`keepsTheRowsOfABucketWhoseCreationTheMapHasLost`, `keepsABucketThatOnlyAnAbandonedMapHasDeleted` and
`aPurgeHasNoEffectOnAnOpenBucket`. On a local cluster, the restored bytes left the home's disks, and `fsck` passed.

**Cost.** From feature version 3: one command, and about 25 bytes in the map for each of the last 1,024 deleted buckets.

## Deletions without a record

A deletion before feature version 3 left no record, and the map, whose size is limited, drops older ones. To the shard,
such a bucket looks like one whose creation the map has lost, so its rows stayed.

But a cold copy also holds each index node's map of that time. If the current map descends from it and lacks one of its
buckets, that bucket was deleted. So each index node compares the two once per start, and adds the missing records
(`DeletionRecorder`). The map's list of resumes shows the descent.

| Option | Verdict |
|---|---|
| Purge whatever the map's leader lacks | Rejected: it destroys a bucket whose creation a resume of the map has lost. |
| Keep every record | Rejected: the map is limited, and it would not help with earlier deletions. |
| Compare when the map's group resumes | Rejected: that group does not resume when a second home is restored. |

**Tests.** In `MapResumeTest`, `recordsTheDeletionOfARestoredBucketWhoseRecordWasEvicted` and
`recordsNoDeletionOfABucketWhoseCreationIsLost`. The shard's former expected failure is gone: its state was exactly that of
`keepsTheRowsOfABucketWhoseCreationTheMapHasLost`, so no shard could pass both.

**Limits.** One restore gets at most 1,024 records, and none if the map has resumed over 32 times since the copy. A resume
of the map before feature version 3 left no trace, so a bucket whose creation it lost counts as deleted.

**Independent check.** A tester, a model, restored a home after two versioned buckets had been deleted, one with a delete marker and an unfinished
upload, and the other's name had been reused. A shard's leader was killed just after the consent. The restored bytes left the disks, the
successor and a third bucket kept their objects, and `fsck` passed. Deletions without a record were only read, not run.
