# A resume from old disks lost revocations

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With three old index disks, a revoked admin key ran `force-resume` and created another admin
key. A revoked scoped key worked after that resume.

**Cause.** The lost commits held the revocations. Without a leader, an admin key was confirmed against the
copies of the index nodes alone, and the resumed leader asked nobody for a newer copy.

**Fix.** Both now ask every node, and take the newest copy with a valid signature. A node that returns later
sends its abandoned copy to the leader, which repeats its revocations, expiries and policies. A resume marks
the keys and policies that predate it, so that this never undoes a later change.

While no node that knew of a revocation can be reached, nothing can tell the key from a valid one. A
returning node holds its abandoned copy in memory until the leader has it, normally for a second.

**Test.** `MapResumeTest.aKeyThatOnlyAGatewayKnowsAsRevokedIsNotConfirmed` and
`aReturningCopyRepeatsLostWithdrawals`.

**Without the fix.** If only index nodes are asked and no abandoned copy is reported, both tests find the
revoked key still in the map.

**Cost.** Ten bytes per key and bucket in the map after a resume, from feature version 3 on. While the map
has no leader, each admin request sends a heartbeat to every node.
