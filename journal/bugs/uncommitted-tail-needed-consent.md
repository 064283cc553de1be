# An uncommitted entry made a shard wait for consent

Found by an independent tester, a model that wrote none of the code, in the fix for
[both sides of a rollback](both-sides-of-a-rollback.md).

**Symptom.** A shard's leader lost power with uncommitted entries, and booted once without its disk. At the next restart
of the home it had the disk again, and the shard waited in `AWAITING_CONSENT` although nothing was lost.

**Cause.** Every entry beyond the point from which the group had resumed counted as a possibly lost commit.

**No report can decide it.** Suppose that the followers had synced the entry, the leader had acknowledged it, and their
disks were then rolled back by a second. Every disk is as in the harmless case, unless the leader syncs its commit index
before each acknowledgement. That would add a second sequential fsync to each write.

**Fix.** The group resumes unless something shows a commit or another history: the replica has applied such an entry, three
replicas have such entries, or they follow a resume that the best log lacks. Reports carry the applied index for this.
A power cut can lose that index, so the replica [keeps a copy](returning-disk-erased-lost-commits.md) of its history,
and `status` reports it. A real loss happened at the earlier resume, and is neither erased nor silent.

**Tests.** `DivergedCopyTest.anUncommittedTailIsCopiedAndNeedsNoConsent` and `ReplicaReportsDivergenceTest`.

**Cost.** One field, from feature version 3. The harmless case also warns and pages until the copy is deleted.
