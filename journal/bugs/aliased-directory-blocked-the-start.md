# An alias of the data directory stopped a node

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With the real path of a linked data directory in `storage.directories`, the node did
not start, even after the setting was reverted.

**Cause.** Paths were compared as text, so the directory was locked twice. They were recorded before
they were opened.

**Fix.** Directories are identified by device and inode, and recorded once they are open.

**Test.** `StorageDirectoriesTest.opensADirectoryOnceUnderSeveralPaths`.

**Without the fix.** With paths compared as text, the test fails with `OverlappingFileLockException`.

**Cost.** None.
