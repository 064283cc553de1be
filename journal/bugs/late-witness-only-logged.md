# A loss that a witness saw after the resume was only logged

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A shard resumed from rolled-back disks while the node that knew better was away. When that
node returned, `status` stayed clean. It logged a line, and only if the log had not grown past its position.

**Cause.** A witness compared only term and index. Both repeat after a rollback: a restart from a copy gets
the same term as the first restart from those disks.

**Fix.** The first command after a resume records a random id and the last index before it (`Resumes`).
Leaders name the id with their last commit. A witness that sees it change has the leader judge its old
position, and stores a loss until `force-resume --accept-data-loss` names the shard (`LossDetector`).
`status`, a gauge and `HomewardCommitsLost` report it.

The same id stops a divergence. A disk from the lost history whose terms were as high as the group's was
not erased, and `LogApplier` skipped the new entries at the indexes that it had applied. A joiner now sends
its id. The leader confirms its own leadership, and tells a diverged joiner to erase its replica and term.

Random bits in the term were rejected, because they miss a lost history with more resumes than the new one.

A resume makes voters without a join, so each id also depends on the one before, and a voter sends its id once
after each resume.

If the leader's node returned with such a disk before the election, the group resumed from that longer log, and lost
later writes. A running majority whose identities the best log does not know now elects its leader instead
(`ReplicaReportsElectionTest`).

[A lineage in the log](both-sides-of-a-rollback.md) covers disks of both histories that start together.

**Still open.** Such a loss is reported, not prevented, [which no design can do](resume-missed-reachable-witnesses.md).

**Tests.** `LateWitnessTest`; `ResumeConsentTest.aCurrentDiskThatReturnsAfterAnUndetectedRollbackDoesNotDiverge`
and `aDiskOfALostHistoryThatTakesPartInAResumeDoesNotDiverge`; `client-tests/alerts.test.yml`.

**Without the fix.** If `LossDetector` only logs a loss, four cases of `LateWitnessTest` find no shard
reported. Without the voter's check after a resume, `aDiskOfALostHistoryThatTakesPartInAResumeDoesNotDiverge`
still passes, because the lineage erases that replica first.

**Cost.** From feature version 3: a row of at most 256 resumes per shard, a small file per node, and 9 bytes in
each answer of a shard that has resumed.
