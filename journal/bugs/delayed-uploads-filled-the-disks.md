# Delayed uploads took the space that is kept for thumbnails

Found by `OverloadIT`, which failed once in a full run.

**Symptom.** The nearby disks went from 89% to 100% in two seconds, while new clips were refused. A thumbnail
then got `SlowDown`.

**Cause.** An upload that had waited for its turn started without a second look at the disks. Each event loop
has its own queue, and on small disks the queues together held more than the space that was left.

**Fix.** `Admission` checks the hard watermark again after the wait.

**Test.** `BackpressureTest.refusesDelayedUploadIfTheDisksReachTheHardWatermarkMeanwhile`. Without the fix,
the upload starts.

**Second cause.** The fill ratio omits admitted bytes that are not written yet. With five disks of 96 MiB and eight
event loops per node, an independent tester, a model that wrote none of the code, saw 2 to 31% of the thumbnails refused.

**Second fix.** The loops of a node share `SpaceReservations`. An upload above 256 KiB reserves up to 5 MiB for 5 s, and above the soft watermark it starts only
within its node's share of the remaining space. Reserving its whole size, or until its end, would let stalled clients block all others.
`BackpressureTest.countsAdmittedBytesThatAreNotOnDiskYet` failed before. Thumbnails refused on those disks, behind a link of 20 Mbps, one run each:

| Clips per second | Before | Now |
|---|---|---|
| 15 of 1.25 MB | 0 of 592 | 0 of 623 |
| 25 of 3 MB | 307 of 435 | 0 of 451 |
| 100 of 5 MB | | 332 of 453 |

**Third cause.** The last row offers more than all free space within a second, before any fill ratio reaches the soft watermark. A share below that watermark would refuse bursts at
one gateway that fit easily. We also tried to pause each chunk beyond its node's share of the last 1.5 s: 42 to 67% were still refused, for a reason that we did not find, and it was removed.

**Third fix.** Only a storage node knows its fill ratio in time, so from 0.96 it refuses the appends of large uploads itself. That refusal reports the true ratio instead of 1, which would have stopped
the thumbnails too. The chunk waits for space, as it did when the gateway knew. Below the soft watermark, one gateway may also reserve no more than the whole region has left.
`BackpressureTest.refusesBurstBelowSoftWatermarkThatExceedsTheFreeSpace` was an expected failure, and `StorageNodeTest.keepsSpaceForSmallUploadsWhenLargeOnesFillTheDisk` covers the node.
On real nodes, 100 uploads of 5 MB per second for 3 s, in one run each: 156 of 300 thumbnails were refused before, and none now.

**Cost.** Such an upload gets its `SlowDown` after its wait. One gateway starts at most the region's free space in uploads above 256 KiB per 5 s, each counted with up to 5 MiB.
