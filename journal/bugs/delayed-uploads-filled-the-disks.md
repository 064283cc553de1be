# Delayed uploads took the space that is kept for thumbnails

Found by `OverloadIT`, which failed once in a full run.

**Symptom.** The nearby disks went from 89% to 100% in two seconds, while new clips were refused. A thumbnail
then got `SlowDown`.

**Cause.** An upload that had waited for its turn started without a second look at the disks. Each event loop
has its own queue, and on small disks the queues together held more than the space that was left.

**Fix.** `Admission` checks the hard watermark again after the wait.

**Test.** `BackpressureTest.refusesDelayedUploadIfTheDisksReachTheHardWatermarkMeanwhile`. Without the fix,
the upload starts.

**Still open.** The fill ratio omits admitted bytes that are not written yet. With five disks of 96 MiB and eight
event loops per node, an independent tester, a model that wrote none of the code, saw 2 to 31% of the thumbnails refused;
with three loops, none of 700. Counting those bytes would need reservations across gateways, and was not tried.
`BackpressureTest.countsAdmittedBytesThatAreNotOnDiskYet` is expected to fail.

**Cost.** Such an upload gets its `SlowDown` after its wait.
