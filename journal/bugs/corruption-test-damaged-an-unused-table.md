# The corruption test damaged a table that was no longer in use

Found by an independent tester, a model that wrote none of the code, in a run of `bin/test`.

**Symptom.** `IndexCorruptionIT.clientsDoNotNoticeDamageOnTheLeader` failed now and then: every answer was right
and `fsck --verify` passed, but the leader never logged a checksum mismatch. An earlier change, which kept a
retry from flipping a bit back, had not removed the cause.

**Cause.** The test was wrong. It damaged the first snapshot's only table, as a hard link to the rows' table.
But RocksDB had already rewritten that table: the rows used `000009.sst` and the snapshot held `000008.sst`. No
request reads that file. The test's next writes cause a new snapshot within a second, which deletes it, so the
test passed only if `fsck` was faster. No damage went unnoticed in a file that was used.

To repeat it, wait before the damage until no table of the snapshot has a second link, and sleep 2 s before
`fsck`. The test then fails at the same assertion; without the sleep, `fsck` finds the damage in the snapshot.

**Fix.** The test first writes until the snapshot shares two to five tables with the rows. Its assertions are
unchanged, and its clients now read from damaged tables in every run.

**Cost.** None.
