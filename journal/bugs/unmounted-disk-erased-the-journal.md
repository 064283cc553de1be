# A start without the data disks erased the journal

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Nodes started once with their data disks unmounted. Objects were lost although every
disk returned intact.

**Cause.** Journal entries without a file were taken for a deleted replica's, and the missing
directory was created anew.

**Fix.** Entries that cannot be applied move to an `unapplied-` file, which each start replays and
which is deleted once the index retires the replica. A directory that the node has used before
counts as a failed disk while it is missing or its mount point is bare. Two suspicions of the same
kind are fixed too: a journal that returns after a start without it is replayed, and all files of a
replica are deleted with it.

**Test.** `MultipleDisksTest.keepsJournalEntriesWhileTheDataDisksAreUnmounted`,
`replaysAJournalThatReturns` and `deletesBothFilesOfAReplicaWhoseDiskWasAbsent`;
`StorageDirectoriesTest`.

**Without the fix.** With the entries of a missing file dropped,
`keepsJournalEntriesWhileTheDataDisksAreUnmounted` gets `MISSING` for the acknowledged bytes.

**Cost.** After replacing a disk, the operator creates its directory. There are two new kinds of
file, `unapplied-` and `storage-mounts.yaml`. They do not wait for a feature version, since release
0.2.0 ignores both.
