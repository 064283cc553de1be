# One side of a rollback was erased without consent

Found by a model that worked on [the detection of rollbacks](late-witness-only-logged.md).

**Symptom.** Five disks were restored from a copy, nothing detected it, and the shard took new writes. Then it
started with one disk from before the restore. That disk had seen more resumes, so it had the best log. The
shard resumed from it unaided and erased the other four replicas, with their acknowledged writes.

If the other side had the best log, the odd replica became a voter with its own rows, because Raft takes equal
terms and indexes for equal entries. It noticed about a second later, and could be elected until then.

**Cause.** A resume compared only the last term and index, and both repeat after a rollback.

**Fix.** The coordinator of a resume draws a random id. Before it starts, each replica syncs a lineage beside its
term: that id, and the id and last entry of each earlier segment of the best log. A joiner takes its leader's.

- A survey that finds a voter's last entry outside the best log's lineage waits in `AWAITING_CONSENT`, and
  `status` names one side.
- `force-resume` refuses until one side is stopped. At first it took each group's best log, and an independent
  tester, a model that wrote none of the code, saw groups choose different sides, which kept the objects of neither.
- A resume erases such a replica before it starts, and a leader has it erased before it admits it.

**Rejected.** The resume ids in the rows: rows have no write-ahead log, so after a power cut they lack the latest
resumes. Preferring the side with more disks: either side may hold the only copy of acknowledged writes.

**Tests.** `ResumeConsentTest.disksFromBothSidesOfARollbackLoseNoWritesWithoutConsent` and
`aDiskOfALostHistoryThatTakesPartInAResumeDoesNotDiverge`; `ReplicaReportsDivergenceTest`; `DivergedGroupWarningTest`.

**Without the fix.** Without a lineage, both cases of `ResumeConsentTest` resume without consent; without only
the erasure at a resume, the new voter keeps a value of the lost history.

**Cost.** From feature version 3, one synced write of up to 256 positions per replica and resume. The first version also made
[an uncommitted entry need consent](uncommitted-tail-needed-consent.md), and
[erased a disk that returned to a leader](returning-disk-erased-lost-commits.md).

**Limit.** Resumes below feature version 3 have no id.
