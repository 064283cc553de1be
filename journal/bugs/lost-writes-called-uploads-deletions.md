# `lost-writes` called uploads deletions

**Found by** an independent test by a model, on processes of 0.4.0.

**How it showed.** After a forced failover, the former home was restored from its backup. `lost-writes` listed all 50 uploads since the backup as `DELETION`, for which the manual says "Repeat the delete".

**Cause.** Every older version that the former primary lacked counted as deleted there, although it may never have had the commit that wrote it.

**Fix.** The abandonment records the log entries of the snapshots from which the standby had its versions. A version is a `DELETION` only if the former primary's shard still has those
entries, and the version is not later than they are. Otherwise it is `UNKNOWN`, and the command says to keep it.

**Cost.** True deletions are `UNKNOWN` too if the former primary was rolled back, the standby was being seeded, or the failover ran below feature version 5.

**Tests.** `FailoverHistorySimulationTest.callsNoWriteADeletionThatARestoredFormerPrimaryLacks` and `listsADeletionAfterAPowerCutOfTheFormerPrimary`.
