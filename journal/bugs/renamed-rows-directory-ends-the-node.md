# A renamed directory of rows ends the node

Found by an independent tester, a model that wrote none of the code, in one run. It is open, and no fix was tried.

**Symptom.** After `consensus/group-1/rows-1` was renamed to `rows-1.renamed` on five voters, all five exited. Renaming it back
and restarting recovered them.

**Cause.** `Directories.findHighestNumber` parses the rest of every name that starts with `rows-`. It should skip those without a number.

**Test.** `LostDirectoryTest.ignoresARowsDirectoryWithoutANumber`, an expected failure.
