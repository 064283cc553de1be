# The parts of a deleted bucket outlast a short `erase_deadline`

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With an `erase_deadline` of 40 s, a cold copy with a since deleted bucket was restored, and three power cuts
followed. The bucket's objects left the disks, but a part of its unfinished multipart upload was still there after the deadline.

**Cause.** The [purge](restore-kept-rows-of-a-deleted-bucket.md) deletes only objects. Uploads wait for the scan of
`UploadExpiry`, which starts 30 s after each election and each previous scan, whatever the deadline. In virtual time
that scan releases the part, so the delay does not matter at the default of 7 days.

**Fix.** The scan runs at least eight times per `erase_deadline`, and rereads that setting every second.

**Test.** `LostCommitsTest.releasesTheRestoredPartsOfADeletedBucketWithinAShortEraseDeadline`, which failed before.
