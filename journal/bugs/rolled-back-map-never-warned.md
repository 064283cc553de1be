# A rolled-back cluster map never warned

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The map's group resumed from old disks while only a stale remote node answered. Later buckets were missing and
deleted ones returned. When a node that had the lost versions returned, it adopted the older content, and `status` stayed clean.

**Cause.** Only shards had a `LossDetector`. `MapCopy` noticed that its version was abandoned, but used that only to repeat
withdrawals.

**Fix.** Each resume in the map records the version from which it continued, and whether it was forced. A node that installs
a map compares its previous version with them. If that version was skipped and no forced resume followed, it writes the file
`map-lost-commits` before it replaces its stored map, and reports group 0 like a shard: in `status`, the gauge and
`HomewardCommitsLost`, until `shard force-resume 0 --accept-data-loss`. This needs no signed copy, so storage nodes report too.

The existing `base_version` would not do: the first returning copy raises it, which would hide the loss from the other nodes.
Nor would the terms' counts of forced resumes, which repeat after a rollback. The first map of a resume is now a
compare-and-set, so that it cannot overwrite a proposal in flight and cause a report by itself. That guard has no test.

**Still open.** As for a shard, the loss is reported, not prevented, [which no design can do](resume-missed-reachable-witnesses.md).

**Tests.** `MapResumeTest.everyLateWitnessReportsALostBucket`, `aReportOutlastsRestartsUntilTheLossIsAccepted` and
`anEarlierForcedResumeAcceptsNoLaterLoss`; `LostMapCommitsWarningTest`; `FileMapStoreTest`. Against false reports:
`powerCutsRaiseNoReport`, `aRollbackThatAWitnessRepairsRaisesNoReport` and `aForcedResumeAfterTheLostCommitsRaisesNoReport`.

**Without the fix.** Without the check in `MapCopy`, the first three fail. The "nodes that report the loss" are `[]` instead of
`[6, 7, 8, 9, 10]`.

**Cost.** From feature version 3: up to 11 bytes in the map for each of the last 32 resumes, and one synced write on a node
that notices a loss.
