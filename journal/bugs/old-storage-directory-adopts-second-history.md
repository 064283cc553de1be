# A storage directory of 0.2.0 adopted a second history

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Storage nodes were down during a second `init`, and first started on 0.3.0 without their data
directories. They deleted replicas of the first history, and 30 of 30 objects became unreadable.

**Cause.** A directory of 0.2.0 records no history, so it adopted whichever one its node joined.

**Fix.** Such a directory with data adopts only a history that its node has at the start. A node with a new
data directory does not start with it.

A second tester showed that this missed directories which were mounted only after their node had joined the second
history. So a node without a history lists its storage directories in `storage-bound.yaml`. From then on it adopts
data without a history only at a path that 0.2.0 has added since, after a rollback. An upgraded node has no such file.

**Test.** `StorageDirectoriesTest.bindsDataOfAnOlderReleaseOnlyToTheHistoryThatItsNodeHas`. Without the fix,
the directory opens. `excludesDataOfAnOlderReleaseThatIsMountedAfterTheNodeJoined` covers the later mount.

**Cost.** A node that loses its data directory before its first start on 0.3.0 must have its storage directories
emptied, and repair copies their replicas again.
If a node joins on 0.3.0, is rolled back and has a disk replaced, the next upgrade leaves that disk out until
`storage-bound.yaml` is deleted. `status` says so, and no file on the disk is deleted.
