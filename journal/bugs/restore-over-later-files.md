# A backup that was copied over later files restored nothing

**Found by** an independent test by a model, on processes of 0.4.0.

**How it showed.** The backup was copied into the nodes' directories with `cp -a`. Every command exited with 0, but deleted objects stayed deleted. With one more restart since the backup, every shard's log was damaged instead.

**Cause.** The manual did not say to empty the directories. The backup's `CURRENT` replaced the log's, and RocksDB replayed the later write-ahead files that remained. Both `mark-restored` and the start deleted the evidence.

**Fix.** The manual says so. `mark-restored`, `shard import` and the node's start refuse an index directory with both a copied and an original marker, and a manifest later than the one that `CURRENT` names.
A crash can leave either sign alone. Deleting the later files was rejected, since snapshots, rows, journals and replicas are mixed in the same way.

**Not detected.** A node without the index role, and a log whose present manifest is not later than the backup's, as after an earlier restore of an older backup.

**Test.** `IndexImportTest.refusesABackupThatWasCopiedOverLaterFiles`.
