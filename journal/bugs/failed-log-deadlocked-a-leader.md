# A leader whose log fails can hang until its node restarts

Found by a developer, a model, in one run of an independent tester's checked load. It is open, and no fix was tried.

**Symptom.** The disks of six home nodes were full for 15 s. After they had room again, one node's replicas never reopened.
Three of five groups stayed in `AWAITING_VOTERS` for over four minutes, until that node was restarted. `status` named its disk
fault as recovering, and wrongly said that no voter had the log.

**Cause.** From the node's log and a thread dump: JRaft's `Replicator.fillCommonFields` threw while it held the replicator's
lock, because an index within the log had term 0. The leader's step-down and an event loop of consensus then waited for that lock.
By reading, the term was 0 because `SharedLogServices` returns only the recent entries once the log has failed, and that follower lagged.

**Fix left to try.** Keep the log's terms available to JRaft until its node has stopped, or release that lock in JRaft.

**Test.** `SharedLogServicesTest.keepsTheTermOfAnEntryAfterTheLogHasFailed`, an expected failure. It shows the missing entry,
and not the deadlock, which needs a replicator to probe a lagging follower between the failure and the step-down.
