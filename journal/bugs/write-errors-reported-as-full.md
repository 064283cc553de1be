# A disk with write errors was reported as full

Found by an independent tester, a model that wrote none of the code.

**Symptom.** In a region of three nodes with one disk that failed half of its writes, up to half of the
uploads got `SlowDown`: "The disks in region usw are 100% full". They were nearly empty.

**Cause.** A faulty disk measured 0 free bytes. Each successful probe ended the fault while that
measurement still stood, and appends were refused as `NO_SPACE`. The node thus alternated between failed and full.

**Fix.** A faulty disk keeps its measured space, so its appends fail as `IO_ERROR`. A node reports no free
space exactly while it reports its storage as failed, and `status` leaves such nodes out of its warning of
a full region. A fault within a minute of a recovery needs four times as many successful probes in a row, up to 16.

**Tests.** `MultipleDisksTest.aNodeWithWriteErrorsIsFailedOrHasItsSpaceButIsNeverFull` and
`aDiskWhoseWritesKeepFailingIntermittentlyStaysFaulty`; `FullRegionWarningTest.failedDisksAreNotFull`.

**Cost.** A disk with recurring faults returns up to 16 s after its last error.
