# Placement records on a second disk are ignored once the first is replaced

Found in the code by an independent tester, a model that wrote none of the code. A unit test confirms it; it was not
run on a cluster. It is open.

**Symptom.** While its first disk is absent, a node saves `placements/` and `pending-placements/` on the next one. Once the
first is replaced or returns, it neither reads nor deletes those records.

A node learns a pending extent's placement again from the inventory or the other holders. The record of a swap matters
only if a resume loses that swap, and [one target's record is enough](../docs/relocation.md). If every target lacks it,
the shard cannot restore the placement, and the extent's objects cannot be read.

**Cause.** `StorageDirectories.findPlacementParent` returns the first usable directory, and `FilePlacementStore` reads no other.

**Why it is open.** No fix was attempted. The store would have to list, read and delete records in every open directory.

**Test.** `StorageDirectoriesTest.findsThePlacementRecordsAfterTheFirstDiskIsReplaced`, an expected failure.
