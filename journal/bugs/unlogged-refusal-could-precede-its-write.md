# An unlogged refusal could precede its own write

A model found it by reading the code. No test on real processes has shown it.

**Cause.** After a resume, a leader refuses the write of a session that it cannot verify, and does not log that. Another
copy of the write may have been verified earlier, and still wait for its durability check. It could then be applied
after the client's 503, and after that client's next write (I3).

**Fix.** If a gateway has sent more than one copy of a write, it reports an ended session only at the write's deadline.
The leader cannot log the refusal: the session's epoch may be above those of the gateway's later sessions, whose writes
its result row or fence would then refuse.

**Cost.** Such a 503 comes after up to 4.7 s instead of at once.

**Test.** `CommitProtocolTest.reportsEndedSessionOnlyAfterTheDeadlineWhileAnotherCopyIsUnanswered` checks the wait. It does not
stage the race.

**The same mistake in a follower.** It sends a request to a new leader while the old one may still answer, so a single copy from the gateway
met the same race. After a second copy it now omits that refusal from its answer. The gateway sends the write again, and so waits.
`reportsEndedSessionOnlyAfterTheDeadlineWhileAFollowersOtherCopyIsUnanswered` checks that.
