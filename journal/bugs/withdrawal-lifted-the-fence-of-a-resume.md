# A withdrawal lifted the fence of a resume

Found by seed 4026 of `SimulationTest.keepsLaterWritesAfterLostCommits`.

**Symptom.** A resume had lost the closing of a deleted bucket. 14 s later, a write into that bucket took effect.

**Cause.** A resumed shard refuses every older map. But it ignored that fence if a withdrawal of access had just set the
same version, whose list admits older maps for all other principals. By reading, a later withdrawal lifted the fence too.

**Fix.** A shard never lowers the version below which it refuses every principal. Such lists exist only from feature
version 3, so replicas of 0.2.0 apply no entry differently.

**Test.** `CommitProtocolTest.aLaterWithdrawalKeepsRefusingTheMapsThatAResumeHasFenced` and
`aResumeFencesEveryPrincipalAfterAWithdrawalOfTheSameVersion`. Without the fix, the requests with the
old map succeed.

**Cost.** None.
