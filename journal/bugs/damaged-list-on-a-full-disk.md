# A damaged directory list on a full disk ended the node

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With a damaged `storage-directories.yaml` or `storage-mounts.yaml` and a full data directory, the node did not start.

**Cause.** `StorageDirectories` did not catch the failure to write the replacement.

**Fix.** It keeps the replacement in memory, and the next start tries again.

**Test.** `StorageDirectoriesTest.startsAlthoughADamagedListCannotBeReplaced`.
