# `fsck` was clean although objects were lost

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `region remove-lost`, 23 of 314 objects were unreadable, and `fsck --verify` exited with 0.

**Cause.** A home prefix had become the placement. Its replicas were intact, and `ConsistencyCheck`
ignored the row's record of the bytes after it. It also skipped open extents, even with all nodes down.

**Fix.** An extent is missing if its row records lost bytes. The replicas of an open extent are
compared with its committed ranges (`OpenExtentInspection`).

**Tests.** `StreamTest.fsckReportsLostBytesAfterAnIntactPrefix`, and
`LossReportTest.fsckReportsUnavailableOpenExtentOnlyWithCommittedBytes` and `fsckJudgesTheFilesOfAnOpenExtent`.

**Without the fix.** With lost offsets and open extents ignored, each of the three tests counts 0 affected
extents instead of 1.

**Cost.** One query per shard for each open extent.
