# One unreadable file kept a cluster down after a power cut

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A bad sector, a damaged `identity.yaml` or an unmounted disk ended a node at each
start. The shards waited for that voter, and the log named no file.

**Cause.** The start of the storage role tolerated no I/O error.

**Fix.** Unreadable blocks are skipped and logged with their file. A file that cannot be read at all
stays for the next start, and its replica is repaired. A directory that the node has used before is
left out if it fails or does not answer within 30 s, even if it is the only one.

**Test.** `MultipleDisksTest.startsWithUnreadableBlocksAndKeepsTheOthers` and
`leavesAFileThatCannotBeOpenedForTheNextStart`;
`StorageDirectoriesTest.startsWithoutItsOnlyDiskAndDoesNotRecreateIt`.

**Without the fix.** With I/O errors propagated, the start throws in each of the three tests.

**Cost.** A directory that was left out is used again only after a restart.
