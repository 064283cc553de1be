# Files of deleted replicas stayed on disk

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A deleted object's bytes outlived `erase_deadline` if a disk gave EROFS for two seconds at
the time of the deletion; `fsck --verify` was clean. And after one start without the data disks,
deleting every object left 36 to 39 replica files.

**Cause.** `DiskSet` repeated a failed deletion only if a probe had already declared a fault. It also
kept one disk per file name, but the journal recreates a file under the same name while its disk is absent.

**Fix.** `PendingDeletions` repeats every failed deletion once a second, until it succeeds or a new file
takes the name. From the third failure, `status` and `fsck` name the file. A start lists the second file
with a name under an alias, and deletes it with its replica, or at once if it is a pooled or cache file.

**Tests.** `MultipleDisksTest.repeatsAFailedDeletionOnADiskWhoseProbesSucceed`,
`deletesTwoFilesWithOneName` and `deletesThePooledFilesOfEveryDiskAtAStart` fail without the fix.
`aRepeatedDeletionSparesANewFileWithItsName` guards the retry.

**Cost.** None in formats: an alias exists only in memory.
