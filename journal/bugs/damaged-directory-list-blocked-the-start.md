# A damaged list of directories blocked the start

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A zero-filled `storage-directories.yaml` ended the node, and such a `storage-mounts.yaml` excluded all its disks.

**Cause.** Nothing handled the parser's error.

**Fix.** The node rewrites the file. Every configured directory then counts as used before, so an empty one stays excluded.

**Test.** `StorageDirectoriesTest.replacesADamagedListAndStillExcludesAnEmptyDirectory`.

**Cost.** Replicas in a directory that has left the configuration are repaired instead of read.
