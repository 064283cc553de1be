# A rolling restart skipped nodes

Found by an independent tester, a model that wrote none of the code.

## Symptom

After a failed run for `usw`, `rolling-restart --region sin` restarted `usw` and printed "complete".

## Cause

`RollingRestart` resumed any pending marks, whatever the run's scope, and took the absence of marks
for success. So it also reported success after another operator's `--cancel`, and skipped a node
that had rebooted before its turn.

## Fix

A run for one region refuses marks in another. A run for the whole cluster starts afresh after an
unfinished one for a region: a second tester showed that keeping its progress skipped nodes. A new boot
id counts only if this run has executed its command for the previous one. "Complete" requires that the
run saw its last node restart.

A node that returned empty looked healthy until its inventory had reported the loss, and the next node
could stop in that time. The run now waits for every node's first inventory.

## Test

`NodeOperationsIT.anUnfinishedRestartOfOneRegionDoesNotStandInForAnother` and
`runsTheCommandOnANodeThatRebootsInItsTurnOrWasRestartedForAnotherScope`, `RollingRestartTest`, and
`LossReportTest.aStartedNodeHasUncheckedShardsUntilItsInventoryEnds`.
`NodeOperationsIT.aRunThatIsCancelledDoesNotReportSuccess` covers `--cancel`.

## Without the fix

Without the checks of scope, boot id and inventory, the run for `sin` restarts `usw-1`, the rebooted node is
skipped, and `RollingRestartTest` finds no obstacle.

## Cost

Each node takes longer by its inventory, and a resumed run may restart one node again. One field in the map, from feature version 3 on. Below that version, a run without `--region` only
resumes an unfinished one, and its last message says so. Adding the other regions there broke the
resume of an upgrade, as `RollingUpgradeIT` showed.
