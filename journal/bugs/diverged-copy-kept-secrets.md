# A removed node kept secrets in a diverged copy

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a decommission, valid secrets were still in the node's `consensus/diverged/group-0-*`.

**Cause.** A diverged copy outlasts its replica, and the [erasure at a removal](removed-index-node-kept-secrets.md)
covered only the map's replica and the shared log.

**Fix.** That erasure also deletes the copies of the map's group. The copies of shards stay, because they may hold the only
record of acknowledged writes.

**Tests.** `NodeAuthorizationTest.removedVoterErasesTheKeysFromItsMapAndLog` and `DivergedCopiesTest`.

**Cost.** An operator who needs a copy of the map must move it before removing its node.
