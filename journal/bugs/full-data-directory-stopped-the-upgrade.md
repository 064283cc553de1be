# A full data directory stopped a node at the upgrade

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A node with `storage.directories` and no free byte in its data directory exited at its first start on 0.3.0.

**Cause.** It could not write `storage-mounts.yaml`.

**Fix.** The node logs that error, and records the mount points at a later start.

**Test.** `StorageDirectoriesTest.opensADirectoryWhoseMountPointCannotBeRecorded`, which fails without the fix.

**Cost.** Until then, the node does not recognize a bare mount point that holds an identity file.
