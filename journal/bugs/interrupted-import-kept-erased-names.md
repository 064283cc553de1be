# An interrupted import kept erased names

Found by an independent test, by a model that wrote none of the code.

**How it showed.** `shard import` was interrupted with Ctrl-C and not repeated, and the node was started. A later
`erase --wait --prefix` reported "complete", while `consensus/importing/log` still had the erased names.

**Cause.** The importer stages a copy of each source's log there, and deleted it only in a `finally` block,
which a signal skips. No start deleted the directory, and `IndexCopies` did not count it as a copy of the index.

**Fix.** `NodeDisk.finishErasures` deletes the directory at every start. It holds only copies of the sources, and a
repeated import stages them again. If the deletion fails, `erase` reports the directory like any other copy.

**Cost.** One more check for a directory at a node's start.

**Test.** `ErasureTest.aStartDeletesTheStagedLogOfAnInterruptedImport`.
