# One lost object stopped a new standby from copying any bytes

Found by two independent testers, models that wrote none of the code.

**Symptom.** After the loss of a home, one listed version was left, and a new standby was added. It was `FOLLOWING`, but had copied none
of 5,000,000 healthy bytes after 60 s. `lost-keys` failed, and `fsck` was clean.

**Cause.** Without the removed standby's record, locating the lost shard's extents failed. The copier located a page of rows in one
call, and repeated that page for ever. `lost-keys` made the same call. `fsck` skipped the scan for a bucket with a standby, and read only one page otherwise.

**Fix.** A lost shard gives the locations that the storage nodes know, or none. The copier omits the extents of a shard that fails, and
the rows whose bytes only removed nodes had, each of which used to occupy its window for a second in every pass.
`fsck` scans every awaited row of every promoted bucket.
It and `lost-keys` also report a multipart object whose last parts' rows had not arrived at a forced failover.

**Tests.** `AwaitedBytesSimulationTest.copiesOtherObjectsToANewStandbyDespiteALostOne`, and the end of `StandbyDrillIT`.

**Cost.** `fsck` has the replicas of awaited bytes inspected.
