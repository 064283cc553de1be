# A second founding deleted the first history's replicas

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With the data directories unmounted, `init` succeeded again, and the inventory deleted
the replicas in `storage.directories`.

**Cause.** Only the data directory was bound to a history.

**Fix.** Each storage and journal directory records its history, and those of 0.2.0 adopt their
node's. `init` fails if a node that it reaches has data in one. A node that was down meanwhile exits
when it joins the other history, and leaves the directory out from its next start on.
`consensus.log_directory` needed no change: each data directory has its own randomly named log
there.

**Test.** `StorageDirectoriesTest.leavesOutADirectoryWithDataOfAnotherHistory` and
`BootstrapTest.refusesInitWhileAStorageDirectoryHoldsData`.

**Without the fix.** Without `bindHistory`, the first test lists the other history's replica; without
`recordExistingData`, `init` succeeds in the second.

**Cost.** To found a cluster anew, the storage directories must be emptied too.
