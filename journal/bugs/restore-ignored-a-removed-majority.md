# A restore ignored the backups of a removed majority

**Found by** an independent test by a model, which followed the manual on processes of 0.4.0.

**How it showed.** Two voters were stopped before the other three took their last writes and the backup was made. Those three were later decommissioned. After the restore, 20 of 60 objects were missing
and 20 had their previous version, with a clean `fsck`. `shard import` on a remaining voter refused the better replicas.

**Cause.** A commit is on three disks, so two remaining voters can both lack it. The manual asked for an import only if all five were removed, and the import never replaced a log.

**Fix.** The procedure imports whenever three or more index nodes are removed, and `status` names those voters before the consent. The import replaces a restored node's replica by a later one,
and succeeds if there is none. It still leaves a node that was not restored alone.

A warning alone left the loss one documented command away, so `force-resume` now refuses while most of the voters in a waiting group's logs are removed and not imported.
An import records its sources' node ids in `imported-nodes/`, even if it finds nothing later, and the node reports them. `--without-import` is for backups that are gone.
If no restored voter is left, all logs are empty, [which is refused too](shards-without-a-log-never-resumed.md).

**Test.** `ImportedReplicaTest.aRestoredVoterTakesTheCommitsThatOnlyRemovedVotersHave`, `RemovedVotersTest` and `IndexImportTest.recordsASourceWithoutALaterReplica`.
