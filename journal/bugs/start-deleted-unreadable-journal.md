# A start during transient read errors deleted intact bytes

Found by an independent tester, a model that wrote none of the code, in the fix of
[truncated replicas](restart-truncated-damaged-replicas.md).

**Symptom.** After a crash, the nodes started once while their reads gave EIO. An acknowledged object
was lost, although every disk was intact at the next start.

**Cause.** `SalvageReader` put zeros in place of unreadable blocks, and its callers took them for
invalid ones: the journal was deleted after its replay, and an open replica was cut before them.

**Fix.** The reader says which blocks were unreadable. Such a journal file stays for the next start. Such
a block stays in its replica's file, and is overwritten only if the journal holds all of it. Entries
beyond the replica's length stay too.

**Tests.** `MultipleDisksTest.keepsAJournalWithAnUnreadableBlockForTheNextStart` and
`keepsAnUnreadableLastBlockForTheNextStart`.

**Cost.** Such a journal file, and any deleted bytes in it, stay [until no extent can need it](unreadable-journal-kept-deleted-bytes.md).
`status` and `fsck` name the file as a disk fault (`MultipleDisksTest.reportsAKeptJournalFileAsADiskFault`).
