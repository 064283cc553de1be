# One log entry ended every voter, again after each restart

**Found by** an independent test by a model.

**Symptom.** 60 simultaneous DeleteObjects of 1,000 short keys, in a bucket with 100 notification targets, ended the voters with
`OutOfMemoryError`. They applied the same entry after each restart, and exited again.

**Cause.** An entry was limited to 256 KiB of commands, which is 15,000 short keys. Each key gives a row per target, and all 1.5 million
rows were collected on the heap for one atomic write. Deletes and aborts of objects with many fragments multiply in the same way.

**Fix.**

- Before it logs a command, the leader estimates the rows that its size does not show (`CommandCosts`). An entry closes at 4,096 of them.
- A command with 1,024 or more is refused while 16,384 rows of such commands are pending, and its gateway repeats it. Otherwise 128 waiting
  entries would have made every upload of the shard miss its deadline.
- Entries that arrive together are written in batches of about 4 MiB. An open snapshot keeps at most 16 MiB of later batches; it kept 256 of any size.
- The expiry of uploads logs one abort at a time instead of 256.
- A batch beyond 16 MiB moves into RocksDB's `WriteBatchWithIndex`, so an entry that 0.4.0 has logged can be applied.

Writing such an entry in parts would need no native memory. It was rejected because the store would have to record a position within an entry. Release 0.4.0 cannot
read that, and a cluster with such an entry cannot reach the next feature version first.

**Cost.** The leader reads the row of each deleted or overwritten key once more. An old entry needs native memory for its rows, twice, while it is applied.
In the burst above, with a load average of 100, 3 to 16 of the 60 requests succeeded in full, and the others got 503.
A cluster that the unfixed build had left unavailable, with 4.8 million such rows in its log, served again 45 s after its start with the fix. Each node had 512 MiB of heap, and
its resident memory peaked at 2.9 GiB (one run, load average 85).

**Not fixed.** One command is still applied without interruption. Deleting 128 objects of 10,000 parts each stays within the heap, but occupies the shard's loop.

**Tests.** `RaftGroupTest.givesEachCostlyCommandAnEntryAndRefusesOnlyTheirExcess`, `CommandCostsTest`, and
`RocksKeyValueStoreTest.largeBatchLeavesTheHeapAndStaysAtomic`.
