# Placement records on a second disk were ignored once the first was replaced

Found in the code by an independent tester, a model that wrote none of the code.

**Symptom.** While its first disk was absent, a node saved `placements/` and `pending-placements/` on the next one. Once the
first was replaced or returned, it neither read nor deleted those records. Reordering `storage.directories` did the same.

The record of a swap matters if a resume loses that swap, and [one target's record is enough](../../docs/relocation.md). If every
target lacked it, the shard could not restore the placement, and the extent's objects could not be read.

**Cause.** `StorageDirectories.findPlacementParent` returns the first usable directory, and `FilePlacementStore` read no other.

**Fix.** The store still saves there, but lists, reads and deletes in every open directory. A save deletes the other copies. If
an absent disk has kept one, the later modification time decides. Moving the records at the start would need free space
on the first disk, and would miss a disk that returns to a running node.

The store skips another directory after an error, and stops visiting one that has no record.

**Tests.** `StorageDirectoriesTest.findsThePlacementRecordsAfterTheFirstDiskIsReplaced` and `FilePlacementStoreTest`. All six cases
fail if the store visits only one directory, the first with "placement records after the replacement".

**Cost.** While another disk holds records, a hang of that disk delays the store, as one of the first disk does.
