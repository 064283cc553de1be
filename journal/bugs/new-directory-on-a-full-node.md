# A new storage directory stopped a node with a full disk

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A node with a full data directory and a newly configured storage directory exited at its start.

**Cause.** `StorageDirectories.recordDirectories` did not catch the failure to write `storage-directories.yaml`, or to raise
the format version. A new directory on a full disk also counted as a mistake in the configuration.

**Fix.** An unrecorded directory is only read, since a later start would not notice its absence. One on a full disk is left
out. `status` names either, and the next start tries again.

**Test.** `StorageDirectoriesTest.writesNoNewFileToADirectoryUntilItIsRecorded`. Without the fix, both cases fail with the
write's `FileSystemException`. The new directory on a full disk needs a mount, so it was checked only on a real node.

**Cost.** The new directory takes replicas only after space has been freed and the node restarted.
