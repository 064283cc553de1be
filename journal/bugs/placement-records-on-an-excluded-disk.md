# A node kept its placement records on a disk that it had excluded

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With another node's disk at its first path, a node deleted that node's `pending-placements` there and wrote
its own. No object was lost.

**Cause.** It took the first storage directory with any identity file.

**Fix.** It selects among the directories that it has opened.

**Test.** The `FOREIGN` cases of `StorageDirectoriesTest.writesNothingInPlaceOfAnAbsentDisk`.
