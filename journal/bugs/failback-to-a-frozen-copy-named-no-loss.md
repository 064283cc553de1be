# A forced failover back to a frozen copy named no loss

**Found by** the seeded simulation of the operator's commands, in 7 of about 80 seeds of its first run. It was not run on processes.

**How it showed.** A bucket was forced from fra to sin. Before a `resync`, sin was destroyed and removed, and the bucket was forced back to fra, which lacked all writes since.
In two seeds the command printed "Region fra serves bucket clips, and  is its standby.", as after a failover without loss. In the others it printed a warning, but the bucket
then had no standby, so a repeated `failover` and the manual's `standby remove` would have failed.

**Cause.** The frozen copy had missed the first failover, so the map's leader compared the bucket's copies within a second of its promotion. That comparison ignores copies
in lost homes, and so dropped the former primary with its abandonment. The command's last step reads the abandonment to say what was lost.

**Fix.** If the primary stays and no other copy becomes its standby, `CopyRoles` keeps an abandoned former primary in a lost home. The warning also no longer says that a frozen copy's seeding was unfinished.

**Cost.** None.

**Test.** `FailoverHistorySimulationTest.keepsTheRecordOfAForcedFailoverBackToAFrozenFormerPrimary`.
