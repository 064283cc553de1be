# A returning disk erased the only copy of lost commits

Found by the model that fixed [the start from both sides of a rollback](both-sides-of-a-rollback.md).

**Symptom.** A group resumed from restored disks, and nothing detected it. A disk from before the restore then returned,
and its replica was erased with one line in the log. It held the only copy of acknowledged writes.

**Cause.** Only the survey of a group without a leader asked for consent. A join erased the replica, and so did the
departure of a former voter.

**Fix.** A replica whose last entry is outside its group's lineage first copies its log, and links its snapshot, into
`consensus/diverged`. A departure waits for that. `status` and `HomewardDivergedReplicaKept` report the copy until an
operator deletes it. If the copy fails, nothing is erased.

A coordinator whose map predated feature version 3 also overwrote every replica's lineage with an empty one, which hid
earlier rollbacks. Any stored lineage now proves that version.

**Rejected.** Leaving the replica stopped until an operator decides: the group would lack a voter meanwhile.

**Tests.** `DivergedCopyTest`, `DivergedGroupWarningTest.namesTheNodeThatKeepsDivergedCopies` and
`ResumeConsentTest.aCurrentDiskThatReturnsAfterAnUndetectedRollbackDoesNotDiverge`. The first also resumes below feature
version 3, and showed that a first version of this fix failed on an empty lineage.

**Cost.** The copy keeps its space, and the names of keys that are deleted later, beyond `extents.erase_deadline`.

**Limit.** The copy holds the index only. The node's extent files remain subject to the running history's inventory.
