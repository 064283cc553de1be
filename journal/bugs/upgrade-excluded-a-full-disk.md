# The upgrade excluded a full storage disk

Found by an independent tester, a model that wrote none of the code. With no free byte on the storage disks of five nodes,
0.2.0 served 40 of 40 objects, and the first start of 0.3.0 none.

**Cause.** That start writes the node's history id into each directory, and left out a directory where the write failed.

**Fix.** A directory of 0.2.0 stays in use, and each start repeats the write. Until one succeeds, the directory
has only the protection that it had in 0.2.0.

**Test.** `StorageDirectoriesTest.readsAFullDiskOfTheEarlierReleaseAndBindsItLater`. Without the fix: "Cannot save the history id".
A second tester found that the first fix left out a full disk without replicas; `usesAFullDiskOfTheEarlierReleaseThatHoldsNoReplica` failed the same way.
