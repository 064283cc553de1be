# Deleted keys stayed in the index's files

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A replica kept the snapshot that it had downloaded, with the rows of keys deleted since. Names and
metadata of deleted keys also stayed in the index's files past `erase_deadline`.

**Cause.** JRaft never closes the reader of a download, and an open reader keeps its snapshot. Separately,
snapshots and compactions follow the bytes written, so nothing bounds the age of the log and the tables.

**Fix.** The replica closes that reader, at no cost. Its test is
`DamagedReplicaTest.aDownloadedSnapshotIsDeletedAfterTheNextOne`.

`ErasureCycle` bounds the age of the files: four times per deadline it compacts the rows, takes a snapshot and
erases the deleted log entries. Three places needed more than a compaction:

- The manifest names each table's first and last key, so every flush now starts a new one.
- JRaft takes no snapshot without a new entry, so an idle leader logs empty ones.
- The record of a completed multipart upload has its key, so it now ends soon after its object.

The log's compaction used to exclude all writes. Now only two flushes do.

**Former voters.** Another independent tester found deleted keys in the shared log of a node that had lost all its
votes, because only voters run the cycle. Destroying a replica now compacts that log, and so does a start without
any replica. The emptied directory `group-N.erased` stays until the group's entries are deleted, so the start after
a crash deletes them. If the compaction fails on a node without replicas, only its next start repeats it.

**Tests.** `EraseDeadlineTest`, `ErasureTest`, `FormerVoterErasureTest` and
`MultipartTest.recordOfACompletionEndsWithItsObjectBeforeTheEraseDeadline`.

**Without the fix.** With the reader left open and no `ErasureCycle`, the downloaded snapshot stays, and
`EraseDeadlineTest` finds the replaced value in the logs after 2 minutes.

**Cost.** From feature version 3, each replica rewrites all its tables every 32 to 42 hours by default. The effect
on the latency of a large index is not measured. A voter that is down for two cycles needs a snapshot.
Each moved replica costs its former node one compaction of the shared log.
