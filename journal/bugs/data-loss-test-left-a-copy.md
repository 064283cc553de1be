# `DataLossIT` could leave a copy of the extent that it deletes

Found by a developer, a model, in one run on an overloaded machine. Another model saw it in 2 of 4 runs there.

**Symptom.** `reportsAnExtentWhoseFilesAreDeleted` waited three minutes for `lost-keys` to name the object. Only one node
reported a missing replica, where three do in a passing run, and `fsck` found no unrecorded loss.

**Cause.** The test deleted the files only on the nodes that `locate` had named before the seal. A hedged append leaves a
discarded tail, so the extent is compacted right after its seal, possibly to other nodes. On a new cluster, that took 0.13 s.
In a failed run, a replica of the compacted length had survived, and repair restored the others from it.

**Fix.** The test deletes every file of the extent on all nodes of the region, and locates it anew while it waits for
the seal, because the first replicas are deleted 2 s after a compaction. Its assertions and timeouts are unchanged.

**Cost.** None.
