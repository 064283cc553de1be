# A hung disk was never repaired

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The node stayed `ALIVE` without a warning, and its replicas counted as copies.

**Cause.** Disk operations had no timeout, and kept read permits that all disks share. Short journal
writes ran on the thread that owns the replicas, which a hung disk would block.

**Fix.** `DiskHealth` declares a fault when one operation has been the oldest of its queue for 10 s,
so a long queue alone is none. Waiting and new operations then fail. After 20 s more the replicas
are reported for repair, until a probe succeeds. All writes run on the disk's own threads.

**Test.** `MultipleDisksTest.reportsTheReplicasOfAHungDiskUntilItRecovers`, `DiskHealthTest`, and
`FileSystemDiskTest.neverWritesOnTheSchedulersThread`, which replaces the test of inline writes.

**Without the fix.** Without the timeout in `DiskHealth`, `reportsTheReplicasOfAHungDiskUntilItRecovers` waits
10 virtual minutes for an operation on the hung disk, and fails.

**Cost.** Two more thread wake-ups per journal write on a fast device; not measured.
From feature version 3 on, heartbeats say that a node has no working data disk, so that a region with
fewer than three others sends its uploads to the next one (`FailedStorageTest`).
