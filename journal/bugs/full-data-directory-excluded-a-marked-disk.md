# A full data directory excluded a disk that was marked as new

Left over from [an earlier fix](full-data-directory-stopped-the-upgrade.md). Who found it was not recorded.

**Symptom.** A node whose data directory was full excluded a storage directory with `.new-disk`.

**Cause.** It rewrote `storage-mounts.yaml` for each marked directory, and took the failed write for a fault of that disk.

**Fix.** It writes the file only if the mark removes a mount point from it.

**Test.** `StorageDirectoriesTest.opensADirectoryWhoseMountPointCannotBeRecorded`, which fails without the fix.

**Limit.** A mark that must remove a mount point still needs space in the data directory.
