# A disk that failed to open files was never repaired

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With EIO on every `open`, `fsck --verify` exited with 0, and two further losses lost
objects.

**Cause.** Every failure of `open` was taken for a shortage of descriptors. Nothing probed the
device, and a verification that could not read a replica reported it as intact.

**Fix.** Only `EMFILE`, `ENFILE` and `ENOMEM` say nothing about a file. `DiskHealth` takes a disk
out of service when a probe write fails, and has its replicas repaired 20 s later. `status`, `fsck`
and `HomewardStorageDiskFailed` name it. A verification without a result fails. Errors are
recognized by the C library's own messages, not by English text, also for the index's files.

**Test.** `MultipleDisksTest.reportsAReplicaThatCannotBeOpenedAsCorrupt` and
`findsAFailedDiskThatNothingReads`.

**Without the fix.** With errors of `open` ignored and no probe, the first test gets `UNAVAILABLE` instead of
`CORRUPT`, and the second finds no replica reported.

**Cost.** One synced write per disk every 10 s.
