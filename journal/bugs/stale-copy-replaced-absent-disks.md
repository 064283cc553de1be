# A stale copy replaced a placement whose disks were only absent

Found by a developer, a model, from the code. A simulation test reproduced it.

**Symptom.** After a resume, an extent was repaired onto new replicas, whose three disks were then absent when a node with a former replica returned.
The shard took that one. The disks' replicas were deleted at their return, so the loss of one disk before the repair lost the extent.

**Cause.** `PlacementRestorer` took a replica on an absent disk for a deleted one. Only replicas from before a resume are kept when no row names them.

**Fix.** From feature version 5 on, a later replica counts as lost only if its node has no disk fault. The stale copy is kept meanwhile.

**Cost.** Such an extent is unreadable until a disk returns, or all are replaced.

**Test.** `LostSwapTest.keepsAPlacementFromAfterTheResumeWhileItsDisksAreAbsent`.
