# A lost swap made inventory delete an extent's last replicas

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Three index disks were rolled back to a time at which an acknowledged object was not home yet. After
`force-resume` the object was unreadable, although its bytes had been on running nodes.

**Cause.** The restored row named the nearby replicas, which were deleted after the lost swap. The home replicas
looked retired, so inventory deleted them. If the row still had the copy's lease, its revocation did.

**Fix.** Neither deletes such a replica any more while its extent may need it. A resume skips at least 2^40
replica ids, so the id alone shows that a replica predates one. A replica's file does not say which ranges, layout
or code index it holds, so a worker sends the new placement to its targets before the swap. The shard's leader
restores it once the nodes of the row's own placement have answered that they cannot serve it.

Replicas of an extent whose row is lost altogether are still deleted: all its objects are newer than the rollback.

**Test.** `LostSwapTest`.

**Without the fix.** If no replica counts as older than the resume, eight cases lose their extent; without
only the guard in `ReplicaDeleter`, `keepsTheTargetsOfALeaseThatExpiresBeforeTheRestore` does.

**Cost.** From feature version 3 on, each relocation takes one more round trip within the region and one small
synced file per target. Client requests are unaffected.
