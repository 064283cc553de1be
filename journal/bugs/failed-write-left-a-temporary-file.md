# A failed write left its temporary file

Found by an independent tester, a model that wrote none of the code.

**Symptom.** On a full disk, each attempt to save a small file left another temporary file.

**Cause.** `PrivateFiles.write` did not delete it after a failure, and neither did a copy of that code in the link simulator.
Nothing deleted one after a crash either, although that of the cluster map may hold access keys.

**Fix.** A failed write deletes its temporary file, and the simulator uses the same method. A start deletes the temporary files at
the top of the data directory and of each storage directory.

**Tests.** `PrivateFilesTest.deletesItsTemporaryFileAfterAFailure` and `DataDirectoryTest.deletesTheTemporaryFilesOfInterruptedWrites`.
Without the fix, they fail with "to be an empty directory" and "not to exist".
