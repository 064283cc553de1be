# A bare mount point takes replicas if its disk was never seen mounted

Left over from [an earlier fix](bug-bare-mount-point-took-replicas.md), and found by the model that wrote it. It is open.

**Symptom.** A node starts with a disk unmounted, reports no fault, and writes replicas to the file system beneath. A later
mount hides them, so an object with too many replicas there is unreadable. The directory must be newly configured, or have
been initialized by 0.2.0 while it was unmounted.

**Cause.** The node recognizes a bare mount point by `storage-mounts.yaml`, or by a used directory's missing identity
file. Neither applies if 0.3.0 has never seen the disk mounted.

**Why it is open.** No fix was attempted. Such a path looks like an ordinary directory on the root file system, which is a
valid setting. Requiring `.new-disk` in every new directory would cover the first case, but add a step to every deployment.

**Test.** `StorageDirectoriesTest.excludesABareMountPointWhoseDiskWasNeverMounted`, an expected failure in both cases.
