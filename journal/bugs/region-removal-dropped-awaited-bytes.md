# `region remove` destroyed the only bytes that a promoted bucket awaited

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A home was destroyed while a nearby region had a backlog, and its bucket failed over. `status` showed
`pending_bytes: 0` for that region, and `region remove` exited with 0 at once. 27 of 46 readable objects were then lost.

**Cause.** The drain, the backlog and the repair counted the rows of the remaining catalogs. A removed home's extents are
in none. `node decommission`, `rolling-restart` and `lost_extent_count` used the same totals. `LostHomeCleanup` deleted those
replicas as soon as the lost copy was removed, which `status` advised.

**Fix.** See [the decision](../decisions/awaited-bytes-are-located-in-one-place.md). A drain waits while a row of any copy awaits a replica
of a lost shard on its nodes, and names the bucket. `UncatalogedBytes` adds such bytes to `pending_bytes` and to the counts of
under-replicated, unavailable and lost extents, and so to the alerts and the rolling restart. `InterimRepair` repairs them.
`LostHomeCleanup` keeps each extent until no row awaits it, and the copiers go on after `standby remove`.

**Tests.** In `AwaitedBytesSimulationTest`: `countsTheAwaitedBytesOfARemovedHomeAndKeepsTheirRegion`,
`keepsAwaitedReplicasAfterTheRemovalOfTheLostCopyUntilTheyAreCopied`, `repairsAwaitedBytesOfARemovedHome` and `reportsTheBytesOfARemovedCopyAsLost`.

**Cost.** `status` asks each shard of every promoted bucket that has no standby, or of all promoted buckets once a home has been removed. If
that scan takes over 3 s, `pending_bytes` is unknown for the regions that hold replicas of a removed home. In such a cluster
the copiers of promoted buckets keep polling.
