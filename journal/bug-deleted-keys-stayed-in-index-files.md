# Deleted keys stayed in the index's files

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A replica kept the snapshot that it had downloaded, with the rows of keys deleted since. Names and
metadata of deleted keys also stayed in the index's files past `erase_deadline`.

**Cause.** JRaft never closes the reader of a download, and an open reader keeps its snapshot. Separately,
snapshots and compactions follow the bytes written, so nothing bounds the age of the log and the tables.

**Fix.** The replica closes that reader, at no cost. Its test is
`DamagedReplicaTest.aDownloadedSnapshotIsDeletedAfterTheNextOne`.

**Still open.** The age of the files is unbounded, and no fix was attempted. It needs a periodic full compaction,
two snapshots, and the erasure of the recycled log files and of the manifest, which names each table's first and
last key. `ErasureTest.aDeletedKeyLeavesTheRowsByTheNextSnapshot` is expected to fail.
