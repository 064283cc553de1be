# A disk that was unmounted at the upgrade hid new uploads

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Three nodes first started on 0.3.0 with one disk unmounted each. After the disks were mounted, 31 of 32
objects that had been uploaded meanwhile were unreadable.

**Cause.** Release 0.2.0 records no mount points, so the empty directory passed for a replaced disk and took replicas.

**Fix.** The node starts without a directory that it used before and that has no identity file. A first fix did so only
until the node had recorded any mount point, which [was not enough](bare-mount-point-took-replicas.md).

**Test.** The `UPGRADED` cases of `StorageDirectoriesTest.writesNothingInPlaceOfAnAbsentDisk`.

**Cost.** A replaced disk needs [one more step](../../docs/storage-formats.md#several-disks).
