# Deleting empty files stopped a running home until an operator consented

Found by an independent tester, a model that wrote none of the code, before the release.

**Symptom.** `find consensus -type f -empty -delete` ran on five running voters under load. All groups stopped, and after a
restart waited in `AWAITING_CONSENT`, although nothing was lost. Release 0.3.0 recovers from the same command by itself.

**Cause.** RocksDB's `LOCK` and the [marker](restored-copy-resumed-without-consent.md) are both empty. The loss of `LOCK` closes
the log, and a closed log renews no marker. At its reopening the marker was missing, so the log counted as a copy.

**Fix.** Without any marker, a log that reopens with the record that this process wrote last is the original.

| Option | Verdict |
|---|---|
| Give the marker content | Rejected: its renewal would then need a block on a full disk, and other clean-up jobs would still delete it. |
| Trust every reopening with the same record | Rejected: it would ignore the mark that a copied `CURRENT` causes. |

**Test.** `CopyDetectorTest.acceptsTheReopenedLogAfterAllEmptyFilesAreDeleted` failed before. On five real nodes the groups now
resume by themselves, and all 357 acknowledged uploads were readable.

**Limit.** On a stopped node, a missing marker still counts as a copy.
