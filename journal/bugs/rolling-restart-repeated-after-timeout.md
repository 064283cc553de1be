# A rolling restart began again after a timeout in its final wait

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A run timed out after its last restart, and advised to run it again to resume. That
started a new restart of every node.

**Cause.** The last mark left the map before the wait, so only the command's checkpoint knew of it.

**Fix.** The last node keeps a reserved `restart_boot_id` until the cluster is healthy. A run that only
finishes this wait says so. Release 0.2.0 takes the value for an ended boot and clears it, so it needs no
feature version.

**Test.** `NodeOperationsIT.resumesTheFinalHealthWaitWithoutRestartingANode`.

**Without the fix.** With the last mark cleared before the wait, the test's second run prints "Started a
rolling restart" and restarts `usw-1`.
