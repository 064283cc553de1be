# Pending extents were not repaired during a partition

Found by an independent tester, a model that wrote none of the code.

**Symptom.** While a nearby region was cut off from home, three of its nodes were destroyed 25 s apart.
8 of 150 objects were lost.

**Cause.** Only a shard's leader, in the home region, planned repairs and allocated replica ids. Storage
nodes did not know where the other replicas of their extents were.

**Fix.** The region writes [interim replicas](../../docs/relocation.md#while-home-is-unreachable), and the
shard adopts or rejects each one through its log.

| Decision | Reason |
|---|---|
| The first append carries the placement. | The inventory alone would miss the extents of its last interval. It still covers older extents and repairs. |
| A failed call to the shard starts the repair, not node health. | A shard without a quorum repairs nothing either. |
| The target probes the shard too. | A node without a route home sees its peers delete extents that have gone home, and would copy all of them again. |
| The id holds the code index and part of the nonce. | An adoption then needs no other record, which a disk could lose. |
| The row lists the ids that it has adopted. | Otherwise a retired replica could be adopted again while its deletion is under way. |
| A home prefix is promoted only after a search of the region. | The promotion retires the nearby replicas, which interim replicas under a code need. |

The repair of the home prefix is [a separate fix](home-prefix-never-repaired.md).

**Tests.** `RepairInPartitionTest` failed without the fix. `InterimReplicaTest` covers coded and open
extents, removed nodes, home prefixes, restarts, late offers and isolated nodes.

**Without the fix.** Without the tick of `InterimRepair`, `RepairInPartitionTest` finds no bytes on the
surviving nearby nodes.

**Cost.** It needs feature version 3. Each nearby replica has a small file, written in the background,
and the inventory's answers carry the placements of pending extents. A node that returns during a
partition with replicas that were already retired has them copied, until home rejects the copies. The
bytes after a home prefix are reported as lost only once no other node of their region is down.
