# A test failed to delay a repair whose worker was its target

Found by CI: with seed 3, `OldBytesSimulationTest.commitsASlowPutAfterALongRepairWhenOneHolderCrashes` saw the commit
succeed while it expected it to wait.

**Cause.** The commit was right: a repair had completed, and three running nodes had the whole extent. The test dropped only
appends, which does not stop a worker that writes to its own disk.

**Fix.** The test drops the repair's reads too. Its seeds, times and assertions are unchanged.
