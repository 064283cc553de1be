# A destroyed second home blocked the cluster's commands for good

Suspected in a review of the code by a model that wrote none of it, and reproduced on a local cluster.

**Symptom.** All five nodes of a second home were killed. The first home's buckets kept working. But `key revoke`,
`fsck` and `lost-keys` exited with 1, and `rebalance`, `node decommission` and `rolling-restart --region` of the
first home ran until their timeout. `region remove-lost` was refused, and so was `node remove-lost` of the third voter.

**Cause.** These commands need every shard or node in the map, and nothing removed a shard. `Topology` refused to
remove a home, or a node that a quorum needs. Those nodes also held back the feature version.

**Fix.** `region remove-lost --accept-data-loss --force` marks such a home as `LOST`, from feature version 3 on.

- `ClusterSnapshot` omits the shards of a lost region. They stay in the map, so that no later shard takes their
  id, and with it their extents.
- The buckets stay, and answer 503 until they are deleted. Gateways end their sessions in that home.
- Once the last bucket is deleted, and the map's leader confirms it, nodes delete their replicas of those shards' extents.
- The command first raises the feature version if all nodes of the other regions support it.

**Rejected.** Dropping the buckets with the home: rclone creates a missing bucket, and a later sync from the
empty one would delete a backup. Starting the five nodes with empty disks was tried: the shard stays in
`AWAITING_VOTERS`, and `force-resume` keeps retrying, because no replica has a log.

**Test.** `NewShardTest.removesADestroyedSecondHome` failed before the fix. `LostHomeTest`, `LostHomeCleanupTest` and
`LostHomeIT` cover the rest.

## Open: two destroyed homes below feature version 3

Found by an independent tester, a model that wrote none of the code. Each holds back the version that the other's removal
needs. Raising it without every silent home was rejected: the older nodes of one that is only cut off would exit
at its return. `LostHomeTest.removesOneOfTwoDestroyedHomesBelowFeatureVersion3` is an expected failure.

## A removed home that still runs

This was first taken for unfixable, because a second home serves while the first is down. [A lease that any other region grants](removed-home-kept-serving.md) now stops it.
