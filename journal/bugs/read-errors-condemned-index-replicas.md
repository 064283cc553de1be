# Transient read errors marked intact index replicas as damaged for good

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Nodes started once while reads of the Raft log gave EIO. With five such nodes, no shard
resumed again, and `force-resume` did not help. With three, the shards needed consent to data loss.
Separately, one EIO from listing `snapshots/` ended the whole node.

**Cause.** The first EIO counted as damage. `LogSalvage` wrote the markers and swapped in an empty log,
and nothing read the old one again. `Files.exists` also reports a file as absent when `stat` fails, which
could replace a log, or erase a group's entries. `GroupDisk.readSummary` threw a plain `IOException`.

**Fix.**

- I/O errors count as damage only after ten election timeouts. Until then the replica stays closed and
  retries, and a leader that has lost its quorum steps down before it can empty a replica.
- A marker is revocable until the rebuild starts, whatever caused it. It names the log that holds the
  group's entries. The replica reads its history again every 2 s, and takes it back once all of it verifies.
- `FileExistence.isPresent` fails if `stat` does. The consensus directory, the identity file, the map's
  copy, the history id and the list of storage directories use it.
- Rows that give EIO stay until the history has been verified.
- Failures to list snapshots, erase a replica or delete old rows stop only that replica.

**Rejected.** Never counting EIO as damage: one bad sector and a power loss would then need a forced resume.

**Tests.** `DamagedReplicaTest.resumesOnceReadErrorsOnEveryNodeHaveEnded` and
`rebuildsAReplicaWithAPermanentReadError`; in `DamageDetectionTest`, `aBriefReadErrorMarksNothing`,
`aFailedStatIsNoMissingFile`, `aFailedListingOfSnapshotsIsADiskFailure` and
`aDamagedLogIsTakenBackOnlyOnceItVerifies`.

**Cost.** A rebuild after a bad sector starts 5 s later. A marker has one more line, which older releases
show as part of the cause. Their markers stay final.
