# A shard whose rows lag behind its log ignores a witness of an earlier rollback

Left over from [an earlier fix](bug-resume-missed-reachable-witnesses.md). A model that checked the guarantees against the code
reproduced it in virtual time. It is open.

**Symptom.** An undetected rollback loses a resume and the commits after it, and the new log grows past them. A node
that saw them returns during the next power cut. If the rows of the voter with the lowest id lack the resume that followed
the rollback, the shard resumes without consent again. `status` then warns.

**Cause.** Before a resume, a witness's commit is compared with the resumes in that voter's rows, which a power cut can
leave behind its log. They cannot tell a lost resume from one that they have yet to apply.

**Why it is open.** No fix was attempted. Counting every unknown resume as lost would make a plain power cut wait for
consent (`rowsThatLackTheLatestResumeExcludeNoCommit`). The fix left to try compares the commit with the best log's resumes.

**Test.** `LateWitnessTest.findsACommitOfALostResumeAlthoughTheRowsLagBehindTheLog`, an expected failure.
`findsACommitOfALostResume` is the same run with current rows.
