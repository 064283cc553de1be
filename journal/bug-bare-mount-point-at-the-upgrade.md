# A disk that was unmounted at the upgrade hid new uploads

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Three nodes first started on 0.3.0 with one disk unmounted each. After the disks were mounted, 31 of 32
objects that had been uploaded meanwhile were unreadable.

**Cause.** Release 0.2.0 records no mount points, so the empty directory passed for a replaced disk and took replicas.

**Fix.** Until a node has recorded its mounts, a directory that it used before and that has no identity file is
recorded as a mount point. The node starts without it.

**Test.** `StorageDirectoriesTest.excludesADirectoryThatIsEmptyAtTheFirstStartAfterTheUpgrade`. Without the fix, the
directory opens without a fault.

**Cost.** A disk that is replaced during the upgrade needs [one more step](../docs/storage-formats.md), unless the
directory is its mount point.
