# An open snapshot kept a deleted row through its erasure

Found by reading, by an independent tester: a model that wrote none of the code.

**Symptom.** A replica reported a log index as erased, although a table and the manifest still held a deleted row, with its name and
secret. `erase --wait` would then print a complete receipt. It was shown on RocksDB in a unit test, not on a cluster.

**Cause.** A compaction keeps every row that an open snapshot can read. A query opens its snapshot before it waits in the read threads'
queue, which holds up to 4,096 scans. So under an overload of listings, one from before the delete could outlast the start of the erasure.

**Fix.** The erasure waits for the earlier snapshots before it compacts. It waits again afterwards, since a cursor keeps the replaced tables on disk.

**Test.** `ErasureTest.aDeletedRowLeavesTheTablesAlthoughAnEarlierSnapshotIsOpen`. Without the fix it finds the key in both files. The second wait has no test.

**Cost.** An erasure waits for the queries that are queued. No query waits for it.
