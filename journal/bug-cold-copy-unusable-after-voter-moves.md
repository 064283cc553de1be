# A cold copy cannot be restored after a shard's voters moved (open)

Found by an independent tester, a model that wrote none of the code.

**How it shows.** All home disks are copied while their nodes are stopped. Three voters of a shard
then move, and all copies are restored. The shard stays `AWAITING_VOTERS`, `shard force-resume`
refuses, and the shard's objects are unreadable. Adding and decommissioning nodes moves voters too.

**Cause.** The other regions' newer cluster map replaces the restored one. `IndexNode.followMap`
deletes the former voters' replicas although the new voters have no data. `Survey.hasMajority` needs
a majority of the restored log's voters, and those no longer answer for the shard.

**State.** Not fixed, and no fix was attempted, for lack of time. A former voter has to keep its
replica, and answer surveys, until the shard's leader confirms that the group runs without it.
Until then, take a new copy after each change of the index nodes or their voters.

**Test.** `RestoredReplicaTest`, which is expected to fail. It shows the deletion of the replica.
