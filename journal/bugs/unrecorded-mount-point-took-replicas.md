# A bare mount point took replicas if its disk was never seen mounted

Left over from [an earlier fix](bare-mount-point-took-replicas.md), and found by the model that wrote it. It is fixed for
mounts that the host declares, and open for others.

**Symptom.** A node started with a disk unmounted, reported no fault, and wrote replicas to the file system beneath. A later
mount hid them, so an object with too many replicas there was unreadable. The directory had to be newly configured, or
initialized by 0.2.0 while it was unmounted.

**Cause.** The node recognized a bare mount point by `storage-mounts.yaml`, or by a used directory's missing identity
file. Neither applies if 0.3.0 has never seen the disk mounted.

**Fix.** `DeclaredMounts` compares `/etc/fstab` and the mount units in `/etc/systemd/system` with `/proc/self/mounts`. The node
starts without a directory whose declared mount is missing, even one with `.new-disk`, and `status` names the declaration.
The same holds for `extents/` in the data directory. Device numbers would not do, since they do not show a bind mount.

**Tests.** `StorageDirectoriesTest.excludesADeclaredMountPointUntilItIsMounted` fails without the fix, with "extents on the
bare mount point", and so do the two tests after it. On five real nodes with a new, unmounted disk each, 1 of 48
objects was unreadable after the mount without the fix, and none with it.

**Cost.** A stale declaration excludes a directory that is meant to lie beneath it, until the operator removes it.

## What cannot be fixed

A disk may be mounted by hand, by a script, or by a container's host. Until then, the node sees the same files, mounts and
configuration as with an ordinary directory that will never get a disk. That is a documented setting which must take
replicas, so the node cannot act differently. Requiring `.new-disk` in every new directory would break that setting, and
an operator could still create it before the mount. Nor can the node read beneath a mount, which needs `CAP_SYS_ADMIN`.

It does notice the mount of an empty disk, within 2 s or at its next start. `status` names the directory, and its replicas are
repaired. So an object becomes unreadable only if too many of its replicas are hidden before that repair.
The files are intact, and [unmounting the disk](../../docs/storage-formats.md#several-disks) brings them back.

`StorageDirectoriesTest.excludesABareMountPointWhoseDiskWasNeverMounted` declares no mount, and is an expected failure.
