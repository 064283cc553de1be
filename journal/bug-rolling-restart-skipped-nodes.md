# A rolling restart skipped nodes

Found by an independent tester, a model that wrote none of the code.

## Symptom

After a failed run for `usw`, `rolling-restart --region sin` restarted `usw` and printed "complete".

## Cause

`RollingRestart` resumed any pending marks, whatever the run's scope, and took the absence of marks
for success. So it also reported success after another operator's `--cancel`, and skipped a node
that had rebooted before its turn.

## Fix

A run for one region refuses marks in another. A run for the whole cluster adds the regions that an
unfinished run did not cover. A new boot id counts only in the node's turn. "Complete" requires that
the run saw its last node restart.

## Test

`NodeOperationsIT.anUnfinishedRestartOfOneRegionDoesNotStandInForAnother` covers the scopes. The
cancellation and the early reboot have no test.

## Cost

One field in the map, from feature version 3 on. Below that version, a run without `--region` only
resumes an unfinished one, and its last message says so. Adding the other regions there broke the
resume of an upgrade, as `RollingUpgradeIT` showed.
