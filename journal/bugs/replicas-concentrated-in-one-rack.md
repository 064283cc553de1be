# Replicas and voters were concentrated in one rack

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `rebalance`, or after a rack's temporary outage, one rack held three replicas of 4+2
extents, or three of the map's five voters. `status` and `fsck` were clean. That rack's loss made
20 to 24 of 80 objects unreadable, or stopped the map.

**Causes.**

- A move chose the best domain among the free nodes, even if that was worse than the source's.
- Nothing derived a task from a bad spread.
- `VoterPlanner` balanced only shards, and only on command.
- A code's width was limited to domains times parity count, which racks of unequal size cannot hold.

**Fix.** `FailureDomains` and `ReplicaSpread` define a concentrated placement. Rebalancing never chooses
a more crowded domain, a decommission narrows the code if a move would concentrate it, and `shard move`
refuses such a move. `SpreadScanner` finds concentrated extents, `TaskPlanner` moves or recodes them, and
`MapMaintenance` moves voters. `status` warns of both, and `fsck` exits with 1.

Repair may still concentrate an extent while a rack is down. The alternative, a 2+2 code on the two
remaining racks, would rewrite every extent at twice its size during an outage.

Another independent tester then decommissioned a node of racks of 3, 2 and 1, which left three voters in one rack
without any report: only a majority that a move could spread was reported. `status` now warns of every such majority.
`fsck` reports it from three domains on, because with two no placement avoids it.

**Tests.** `FailureDomainTest` and `VoterSpreadTest`.

**Without the fix.** Without the domain checks of moves and the spreading tasks, `FailureDomainTest` finds
three replicas in one rack, and `VoterSpreadTest` three voters.

**Cost.** Racks with fewer nodes than the parity count give a narrower code, which takes more space,
and existing extents there are recoded at the lowest priority. If a domain has more than two nodes, a
new shard leader reads its extent rows once, at up to 2,048 a second.
