# A restored former home had the replicas deleted that its successor awaited

Found by an independent test, by a model, of the fix for awaited bytes.

**Symptom.** A home was destroyed under a backlog, and a bucket failed over by force. The home was then restored from an older backup. The
nearby replicas that the bucket still awaited were deleted, although no node there had failed.

**Cause.** The restored catalog had no row for those extents. The inventory deleted their replicas as retired, and reads took the catalog's answer as final.

**Fix.** The inventory keeps a replica from before a resume whose extent has no row, while a row in another home awaits it, or that home does not answer.
Reads, the copier, `lost-keys` and the drains search the storage nodes for an extent that such a catalog lacks.

**Test.** `AwaitedBytesSimulationTest.keepsAwaitedReplicasWhoseExtentTheFormerHomeHasLost`.

**Limits.** Until they are copied, `fsck` calls these replicas leaked, `pending_bytes` omits them, and nothing repairs them.
[Bytes in an extent that the backup has](restored-home-released-awaited-ranges.md) needed another fix.
