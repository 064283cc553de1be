# A cold copy could not be restored after a shard's voters moved

Found by an independent tester, a model that wrote none of the code.

**Symptom.** All home disks were copied while their nodes were stopped. Three voters of a shard then
moved, and all copies were restored. The shard stayed `AWAITING_VOTERS`, `shard force-resume` did not
resume it, and its objects were unreadable. Adding and decommissioning nodes moves voters too.

**Cause.** The other regions' newer cluster map replaced the restored one. `IndexNode` and `MapService`
then deleted the former voters' replicas, although the new voters had no data. A forced resume needed a
majority of the restored log's voters, which no longer answered.

**Fix.**

- `ReplicaRetention` keeps a replica running until the group's leader confirms, after a round of
  heartbeats, that the node is neither a voter nor a target. It reopens such replicas after a restart.
- A leader lists voters that the map lacks as leaving, so that clients and the new voters find it.
- If most voters of the best log have left the map's placement and do not answer, as after their
  decommission, a forced resume replaces them by the map's voters.

Judging the departure by the leader's last configuration entry was rejected, because that entry may be
uncommitted.

**If all five voters were removed,** no member has a log, and a removed node deleted a replica that its map had moved
away. It now keeps a shard's replica, unless that left while the node was a member. It still
[erases its secrets](removed-index-node-kept-secrets.md). `shard import` copies the replicas into a stopped member,
from which the last rule resumes. Letting a removed node answer the survey was rejected: whoever holds a discarded
disk and its certificate could then supply the index. Extent replicas on removed nodes stay lost.

**Limits.** The last rule trusts the map:
between a resume and the listing of the former voters, normally a second, a partition and a second
forced resume could give the group two leaders.

**Tests.** `RestoredReplicaTest`; `ImportedReplicaTest`; `ResumeConsentTest.theMapsVotersReplaceFormerVotersOfARestoredLog` and
`theLeaderConfirmsADepartureOnlyAfterTheVoterIsReplaced`.

**Cost.** One call per moved replica, from feature version 3. Its disk space stays in use while its group
has no leader.
