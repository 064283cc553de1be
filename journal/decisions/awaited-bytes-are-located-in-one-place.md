# Awaited bytes are located in one place

**Problem.** A standby or a promoted bucket has rows whose bytes are still in another home's extents. Every tool counted
catalog rows, so those bytes were invisible once that home was silent or removed. Independent tests by models found four
bugs with this cause, two of which lost data without a request for consent.

**Decision.** `FragmentLocator` classifies a fragment as readable, unreadable or lost. It takes the location from the catalog, from a
silent shard's replicas, or from the storage nodes' records of pending extents, and counts only replicas that their nodes confirm.
A node that has not answered may hold anything. `AwaitedScan` applies that to the awaited rows. `status`, `locate`, `fsck`, `lost-keys`,
the drains and the risk reports differ only in their filters. A row that seems unreadable is examined twice, since a delete or a
relocation may race with the scan.

**Options that were considered, but not built.**

- *Adopt a removed home's pending extents into a surviving catalog.* Drains and repairs would then need no change. But an extent's id names
  its shard, its ranges may belong to buckets in several homes, and a home that is only silent cannot be adopted from.
- *Count the replicas of lost shards on the nodes, without reading rows.* That is cheap, but it cannot tell awaited bytes from those of
  deleted objects, so a drain would never end. It remains as a shortcut: nodes without such replicas need no scan.
- *Keep counters by source region in the awaiting shard.* The rows do not know where their extents are.

**What failed.** `lost-keys` at first listed a standby's lost rows before its failover. The drill then printed each key twice, at a time when
none could be deleted. The first version also scanned all awaited rows for every `node remove-lost`, which would not end within a request
during a large move; the catalogs' own check covers the extents of the shards that answer.

**Limit.** The scan reads 2,000 rows per round trip and shard, and is not cached. No timing was measured.
