# `shard import` refused diverged copies

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `shard import` refused every directory in `consensus/diverged`: "identity.yaml does not exist".

**Cause.** A copy held only the log and the snapshot. Its test called `ReplicaImporter` directly, and so skipped the
command's checks of the cluster, the history and the format.

**Fix.** A copy includes its node's `identity.yaml` and `history`, so it also imports after a move.

**Test.** `IndexImportTest`.

**Cost.** Two small files per copy.
