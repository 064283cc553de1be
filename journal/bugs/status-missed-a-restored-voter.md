# `status` gave wrong advice after a restore

Found by an independent tester, a model that wrote none of the code. After the restore of a cold copy, one of whose
voters had been decommissioned, `status` said that no voter had the log, and advised `shard import`. Four had it, and
only `shard force-resume` ended the wait.

**Cause.** The warning looked at the voters in the cluster map, which all ran. The group awaited a voter of its restored log.

**Fix.** If the map's voters all run, the warning names the absent nodes that the replicas await, and the command.

**Test.** `GroupWithoutLogWarningTest.advisesAForcedResumeIfARestoredLogAwaitsAFormerVoter`, which got the old advice without the fix.
