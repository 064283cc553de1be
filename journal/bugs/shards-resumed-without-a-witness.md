# Rolled-back shards resumed without a witness

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With all five index disks rolled back and the other region cut off, the shards resumed without
consent and served an overwritten version. `status` stayed clean after the link returned.

**Cause.** The survey of witnesses gave up after 10 s, and a witness that returned later only wrote to its log.

**Fix.** In a cluster with other regions, a group waits in `AWAITING_WITNESS` until a node there answers or an
operator consents. `docs/consensus.md` lists the rollbacks that remain undetectable.

After such a rollback, a current disk that was mounted again kept rows from the lost commits and skipped the new
entries with the same indexes, because only a forced resume erased a replica. Now a disk is erased whenever its
stored term shows that it missed a resume. [The id of a resume](late-witness-only-logged.md) covers a disk whose lost commits
include as many resumes.

**Test.** `ResumeConsentTest`: `waitsUntilAWitnessAnswers`, `resumesWithoutAWitnessOnlyByConsent` and
`aCurrentDiskThatReturnsAfterAnUndetectedRollbackDoesNotDiverge`.

**Without the fix.** If `Survey` ignores the witnesses, the first two tests fail because the group resumes
instead of staying in `AWAITING_WITNESS`. If `MapService` accepts any witnesses,
`MapResumeTest.theMapGroupNeedsAWitnessInAnotherRegion` fails in the partition.

**Cost.** A home that loses power while all other regions are unreachable stays down until one returns, or until
`force-resume`. A replica restored from before a resume is copied whole.
