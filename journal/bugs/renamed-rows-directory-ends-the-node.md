# A renamed directory of rows ends the node

Found by an independent tester, a model that wrote none of the code, in one run.

**Symptom.** After `consensus/group-1/rows-1` was renamed to `rows-1.renamed` on five voters, all five exited. Renaming it back
and restarting recovered them.

**Cause.** `Directories.findHighestNumber` parsed the rest of every name that starts with `rows-`.

**Fix.** It skips names without a number, and the rows are rebuilt. JRaft parses `snapshot_*` in the same way. Such a directory may be
the only snapshot, so the replica stays stopped and names it.

**Test.** `LostDirectoryTest.ignoresARowsDirectoryWithoutANumber` and `refusesASnapshotWithoutANumberUntilItIsMovedAway`.
