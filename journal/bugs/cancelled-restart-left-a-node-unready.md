# A cancelled rolling restart left a node unready

Found by a model that read the code, and reproduced on a local cluster.

**Symptom.** `rolling-restart --cancel` succeeded while a step of the running command was under way. The next node
then turned unready, until another cancellation. That happened in 3 of 3 runs with a cancellation 50 ms into the step,
and in none of 3 with one after it.

**Cause.** A step reads the map, asks every node for its state, and only then marks the next node. It did not check
that the node was still pending.

**Fix.** A step changes a node only if the newest map still has its `restart_boot_id`. The same six runs then left
the node ready.

**Test.** `RollingRestartTest.marksNoNodeAfterACancellation`. Without the check, the cancelled case finds the node marked.
`NodeOperationsIT.aRunThatIsCancelledDoesNotReportSuccess` cannot meet this race, because it cancels from within
`--command`, while no step runs.

**Cost.** None.
