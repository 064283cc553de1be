# A bare mount point took replicas if its disk was never seen mounted

Left over from [an earlier fix](bare-mount-point-took-replicas.md), and found by the model that wrote it.

**Symptom.** A node started with a disk unmounted, reported no fault, and wrote replicas to the file system beneath. A later
mount hid them, so an object with too many replicas there was unreadable. The directory had to be newly configured, or
initialized by 0.2.0 while it was unmounted.

**Cause.** The node recognized a bare mount point by `storage-mounts.yaml`, or by a used directory's missing identity
file. Neither applies if 0.3.0 has never seen the disk mounted.

**First fix, in 0.3.0.** The node compared `/etc/fstab` and the mount units with `/proc/self/mounts`. On five real nodes with
a new, unmounted disk each, 1 of 48 objects was unreadable after the mount without it, and none with it. But it missed
disks that a script or a container's host mounts, [misread two forms of mount](declared-mounts-misread.md), and a stale
entry [excluded working disks](restart-ignored-lost-storage.md).

**A wrong conclusion.** This file then said that no design can detect the rest, because a bare mount point looks like an
ordinary directory. That assumed that the node must decide. The operator knows.

**Fix.** A node uses a configured directory only after `homeward disk format`, or if it is in use (it has `identity.yaml` and
`extents/`). `consensus.log_directory` had the same fault, and has the same rule.

| Option | Verdict |
|---|---|
| The command initializes the directory | Rejected: it would need the node's locks, and as root would leave files that the node cannot read. |
| **The command leaves `.new-disk`, and the node initializes** | Chosen. It works beside a running node, and 0.3.0 understands it after a rollback. |
| An empty marker | Not enough: one that was written before the mount shows again whenever the disk is missing. The marker holds a token that expires when the node consumes any marker. |
| Refuse to start without a formatted directory | Rejected for storage: an index voter would stay down for it. Chosen for the log, without which there is no voter. |
| Require it for the default data directory too | Rejected: it adds a step to every deployment and to every replacement of a node's disk. The systemd unit requires a declared mount, and naming the directory in `storage.directories` covers any other. |

**Tests.** In `StorageDirectoriesTest`, `excludesABareMountPointWhoseDiskWasNeverMounted` was an expected failure.
`startsWithoutStorageUntilItsDirectoriesAreFormatted`, `ignoresAFormatFromBeforeTheMountWhileTheDiskIsMissing` and
`DiskCommandsTest` are new.

**A regression of this fix.** It first removed the parser of `/etc/fstab` altogether. That left the default data directory
unprotected wherever the systemd unit is not used, although 0.3.0 protected it. `DeclaredMounts` is back for that one directory.

**Limits.** A bare mount point that an earlier release has used counts as in use, until the node has seen its disk mounted.
A default data directory whose disk nothing declares is taken for a replaced disk while it is unmounted.
