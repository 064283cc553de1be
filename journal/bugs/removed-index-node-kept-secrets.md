# A removed index node kept valid secrets

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `node remove-lost --force` or a decommission, a key's secret was still in the node's Raft log,
and after the first also in its copy of the map.

**Cause.** A node erased its keys only when another refused it, but a voter learns of its removal from its own
log. Deleting a replica wrote only tombstones, and the log's write-ahead files are recycled with their content.

**Fix.** A node whose map shows it as removed erases the keys, destroys its replica of the map, compacts the
shared log and empties the recycled files. A node that is down at its removal, or stops before this, can keep them.

**Test.** `ErasureTest.entriesOfAnErasedGroupLeaveTheSharedLog` and
`NodeAuthorizationTest.removedVoterErasesTheKeysFromItsMapAndLog`.

**Without the fix.** Without the log's erasure, the first test finds the entry in a write-ahead file; if
`MapService` ignores the removal, the second finds the secret in the node's map.

**Cost.** None for the cluster's members.
