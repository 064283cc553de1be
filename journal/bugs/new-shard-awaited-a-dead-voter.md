# A new shard waited for a dead voter for good

Found by an independent tester, a model that wrote none of the code.

**How it showed.** `region add --shards 1` ran while one of the region's six index nodes was down. The
shard stayed `AWAITING_VOTERS`. After `node remove-lost` of that node no command could start it, and
`key revoke`, `fsck`, `lost-keys` and `rebalance` failed in the whole cluster. Also, `region add --shards 3`
succeeded on a home with two shards.

**Cause.** The choice of voters ignored health. A group's first start needed every node of its placement,
including leaving and removed ones, and `VoterPlanner` replaced no voter of a group without a leader.

**Fix.** `region add` chooses among live index nodes, and waits until there are five. In a shard that is not
established, a voter that is removed or down for 30 s is replaced by a spare. The first start omits up to two
leaving or removed nodes, if four remain (`InitialVoters`). A move or removal that would need a third omission
is refused. `region add` refuses a shard count that differs from the region's.

The limit is two because the map records a shard's first leader only afterwards. A commit from before that
record is on three disks, so the start still finds it. Any two sets of initial voters also overlap in a majority of
each, so a start that uses an older map stops the other.

**Cost.** With three of its voters dead, a new shard waits until one of them runs, if necessary with an empty disk.

**Test.** `NewShardTest`, and `RegionOperationsIT` for the shard count.
