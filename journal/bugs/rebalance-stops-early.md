# `node add` and `rebalance` stopped early

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With 1,000 extents in one shard, both commands reported success while the new node had 16%
of its share.

**Cause.** Every round examined the same first 256 replicas of each node, and a round without a move
ended the command. Reading the code showed a second cause: only nodes 5% above the mean were sources,
and one new node among more than 20 leaves none that high.

**Fix.** A `ReferenceCursor` per node continues across rounds, and the command ends after a full cycle
without a move. A node 5% below the mean makes every node above the mean a source. The shards report
each node's bytes and share, and the final message names the nodes below 90%.

**Test.** `RebalanceTest`.

**Without the fix.** With a cursor that never advances and the former threshold, the new node gets 384
replicas instead of at least 427 in one case, and none in another.

**Cost.** The final cycle takes one round per 256 replicas of a source. The reported fields need feature
version 3; until then the message says that the shares are unknown.
