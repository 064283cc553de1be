# A bare mount point took replicas despite the recorded mount points

Found by a model that read the code, and by an independent tester, a model that wrote none of the code.

**Symptom.** Nodes started with a disk unmounted, reported no fault, and wrote replicas to the root file system. After the
mount, up to 23 of 32 objects that had been uploaded meanwhile were unreadable.

**Cause.** An empty directory passed for a replaced disk unless a recorded mount point contradicted that.

- No mount point was recorded for a disk that was missing at the first start on 0.3.0, or added during a rollback.
- The documented step for a replaced disk cleared the mount points of all disks.
- They were not compared if the bare mount point held an identity file, which any earlier start without the disk leaves.
- In a container, a volume is a mount point whether or not the host has mounted its disk.

**Fix.** The node no longer infers a replacement. It initializes a directory that it has used before only if the operator
has created `.new-disk` in it. It compares the recorded mount points for every configured directory, also a new one or one
with an identity file, and `.new-disk` clears only the bare ones above its own directory. Recording mount points per path
would have left the last two cases.

`consensus.log_directory` needed no change: the log lies in a randomly named directory, which the node never recreates.

**Test.** `StorageDirectoriesTest.writesNothingInPlaceOfAnAbsentDisk` covers five kinds of earlier use and four kinds of
absence, for a data and a journal disk. Without the fix, 6 of its 40 cases fail, as do the three tests that follow it.

**Cost.** A disk that is replaced or erased while the data directory survives stays unused until it is marked.

**Limit.** A disk that the node has never seen mounted is [a separate case](unrecorded-mount-point-took-replicas.md).
