# An old cluster map returned after a forced resume

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Thirty keys were created while two voters were down, and a forced resume lost them. When the
absent voters or a cut-off region returned, a bucket created after the resume vanished with its objects, and
a later revocation and the removal of a public policy were undone. `fsck` was clean.

**Cause.** Maps are ordered by version, and the resumed group counted on from its old version. The returning
copy had a higher one, so every node installed it and the leader logged it.

**Fix.** After every resume the map's leader takes the newest reachable copy and skips the version ahead
before it serves a request. A version derived from the term alone would repeat when two resumes start from
the same disks, so the skip is a fixed 2^20 with the clock in microseconds as a floor. The clock decides only
if the lost commits include another resume. After a forced resume the new version is also the shards' minimum.

**Test.** `MapResumeTest.aReturningCopyUndoesNoChangeFromAfterTheResume` and
`shardsRefuseMapsFromBeforeAForcedResume`.

**Without the fix.** Without the leader's recovery after a resume, the first test loses the new bucket, and in
the second no shard gets a minimum version.

**Cost.** The map has a new field, from feature version 3 on. After a resume it is unavailable for up to
1.5 s longer if a node is silent, and its version takes 8 bytes in each index request instead of 1 or 2.
Buckets and keys that only an unreachable node knew at the resume stay lost when it returns.
