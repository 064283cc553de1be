# `shard import` succeeded without its sources

Found by an independent review by a model, from the code.

**Symptom.** The command exited with 0 if a source was damaged, or if the target was an unmarked snapshot. The operator would then consent
to a resume without the commits that the import was to save.

**Cause.** `ReplicaImporter` skipped such a replica like an older one.

**Fix.** It imports what it can, names each replica that may be later and was left out, with the reason, and exits with 1.

**Cost.** It verifies every source replica, also of groups that the target does not take.

**Tests.** In `ImportedReplicaTest`, `reportsADamagedSourceAndImportsTheOthers` and `aRestoredVoterTakesTheCommitsThatOnlyRemovedVotersHave`.
