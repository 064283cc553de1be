# A leader whose log fails could hang until its node restarts

Found by a developer, a model, in one run of an independent tester's checked load.

**Symptom.** The disks of six home nodes were full for 15 s. After they had room again, one node's replicas never reopened.
Three of five groups stayed in `AWAITING_VOTERS` for over four minutes, until that node was restarted. `status` named its disk
fault as recovering, and wrongly said that no voter had the log.

**Cause.** From the node's log and a thread dump: JRaft's `Replicator.fillCommonFields` threw while it held the replicator's
lock, because an index within the log had term 0. The leader's step-down and an event loop of consensus then waited for that lock.
By reading, the term was 0 because `SharedLogServices` returns only the recent entries once the log has failed, and that follower lagged.

**Fix.** `EntryTerms` keeps the first index of each term in memory, and the failed log answers JRaft's reads of terms from it.
JRaft reads a term through `getEntry`, the same call with which it sends and applies entries. An entry without data must never
be sent, so the storage looks at the stack, and returns one only to `getTermFromLogStorage`. That depends on a private name
of JRaft, which the tests pin. `status` now names running nodes whose replicas do not answer, instead of advising a mount.

**Test.** `SharedLogServicesTest.keepsTheTermOfAnEntryAfterTheLogHasFailed` was an expected failure, and now reads through
JRaft's log manager. It shows the term, and not the deadlock, which needs a replicator to probe a lagging follower between
the failure and the step-down.

**Independent check.** A tester, a model, filled all five home disks under load while one voter was dead and a second, 5 s behind, returned
from a pause. In three rounds the index was healthy 7 to 8 s after the disks had room, and every acknowledged upload was readable.
