# A destroyed second home blocks the cluster's commands for good

Suspected in a review of the code by a model that wrote none of it, and reproduced on a local cluster. Open.

**Symptom.** All five nodes of a second home were killed. The first home's buckets kept working. But `key revoke`,
`fsck` and `lost-keys` exited with 1, and `rebalance`, `node decommission` and `rolling-restart --region` of the
first home ran until their timeout. `region remove-lost` was refused, and so was `node remove-lost` of the third voter.

**Cause.** These commands need every shard or node in the map, and nothing removes a shard. `Topology` refuses to
remove a home, or a node that a quorum needs. From reading the code, those nodes also hold back the feature version.

**Tried.** Starting the five nodes with empty disks, without a change of the code. The shard stays in
`AWAITING_VOTERS`, and `force-resume` keeps retrying, because no replica has a log.

No fix has been attempted. It needs a map change that drops a home with its shards and buckets, and a rule for
the replicas of their extents in other regions, which only their shard may retire.

**Test.** `NewShardTest.removesADestroyedSecondHome`, an expected failure.
