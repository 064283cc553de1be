# A shard whose rows lagged behind its log ignored a witness of an earlier rollback

Left over from [an earlier fix](resume-missed-reachable-witnesses.md). A model that checked the guarantees against the code
reproduced it in virtual time.

**Symptom.** An undetected rollback loses a resume and the commits after it, and the new log grows past them. A node
that saw them returns during the next power cut. If the rows of the voter with the lowest id lacked the resume that followed
the rollback, the shard resumed without consent again. `status` then warned.

**Cause.** Before a resume, a witness's commit was compared only with the resumes in that voter's rows, which a power cut can
leave behind its log. They cannot tell a lost resume from one that they have yet to apply.

**Fix.** Each witnessed commit is also compared with the best log's lineage, which is synced before a replica runs.
The lineage's ids differ from those in the rows, so a leader now names each commit with the id of its segment
(`LogPosition.segment_id`). A commit is lost if its segment has another id, or ends before it. A later forced resume is
the consent. Below feature version 3 no log has a lineage, so the field is never sent and the comparison adds nothing.

Two other fixes were not built:

- **Counting every resume that the rows lack as lost** would make a plain power cut wait for consent
  (`rowsThatLackTheLatestResumeExcludeNoCommit`).
- **Comparing the commit with the log's term at its index** misses this case: two resumes from copies of the same disks
  have equal terms.

**Tests.** `LateWitnessTest.findsACommitOfALostResumeAlthoughTheRowsLagBehindTheLog` failed with "resumes although a witness
of a lost commit answers". It now passes the witnesses' report to the lineage, as a resume does.
`ResumeConsentTest.aWitnessedCommitBehindTheLogNeedsConsentOnlyIfItsResumeWasLost` runs the rollback and the plain power cut
on Raft with disks. Without the comparison, the rollback elects a leader and the test fails with "Fail fast condition
triggered". `ReplicaReportsDivergenceTest` covers segment ends, forced resumes and logs without a lineage.

**Cost.** After a shard's first resume, each commit that its leader names is 9 bytes longer.
