# A storage directory of 0.2.0 adopted a second history

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Storage nodes were down during a second `init`, and first started on 0.3.0 without their data
directories. They deleted replicas of the first history, and 30 of 30 objects became unreadable.

**Cause.** A directory of 0.2.0 records no history, so it adopted whichever one its node joined.

**Fix.** Such a directory with data adopts only a history that its node has at the start. A node with a new
data directory does not start with it.

**Test.** `StorageDirectoriesTest.bindsDataOfAnOlderReleaseOnlyToTheHistoryThatItsNodeHas`. Without the fix,
the directory opens.

**Cost.** A node that loses its data directory before its first start on 0.3.0 must have its storage directories
emptied, and repair copies their replicas again.
