# `recover` revived deleted keys

**Found by** the authors for unversioned keys, as a documented limit. An independent test by a model saw by reading that it also applies to versions.

**How it showed.** A client deleted a key or a version after a forced failover. `recover` then added it from the former primary, since the bucket had no trace of the delete.

**Cause.** Only a later version kept an earlier one from being recovered, and such a delete leaves none.

**Fix.** While the bucket has a former primary, each delete that adds no marker leaves a tombstone: a hash of the key and version. So does one that finds nothing, since only the former primary may have
that version. `lost-writes` calls it `SUPERSEDED`. The shard's leader deletes the tombstones after `resync` or `standby remove`.
So does [an expiry](expiry-let-recover-revive-keys.md).

**Cost.** 33 bytes for each such delete until then. The hash can confirm a guess at an erased name meanwhile, which the frozen former primary may still have in full.

**After a failover by 0.4.0** there were no tombstones even at feature version 5, as another independent test by a model showed for 10 of 10 keys. The rise now marks such a former primary, and deletes leave
tombstones from then on (`RestoreBeforeUpgradeSimulationTest.recoversNoKeyThatIsDeletedAfterTheRise`). A delete before the rise has left no trace, so no fix exists for it. Calling every absent key `UNKNOWN`
would also keep all lost uploads from being recovered.

**Tests.** `FailoverHistorySimulationTest.recoversNoKeyThatAClientHasDeletedSince`, `VersionImportsTest.recoversNoVersionThatAClientHasDeletedByItsId`.
