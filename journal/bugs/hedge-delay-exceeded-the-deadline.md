# A paused leader failed uploads after its successor was elected

Found by an independent tester, a model that wrote none of the code. With only a shard's leader paused, 3 of 5 small
uploads got 503 after 4.7 s. In a rerun that paused each new leader in turn, five uploads failed in the fourth round,
while five others through the same gateway succeeded after 2.6 s. So the shard had a leader. No answer was wrong, but
[overload](../../docs/overload.md) says that a short election refuses no request.

**Cause.** A call to a silent leader is repeated through another replica after the hedge delay, which each event loop
estimates from its calls' latencies. A former leader forwards its old requests when its pause ends, and each answer
counted as a sample of several seconds. The estimate could rise to 5 s, beyond the deadline of 4.7 s, so that the next
paused leader got the only attempt. A pause of all index nodes raised it in the same way.

**Fix.** Only a leader's direct answer is a sample, and `ShardCall` uses at most 2 s of the estimate.

**Test.** `CommitProtocolTest.commitsSoonAfterEachOfSeveralLeaderPauses` and
`commitsDuringLeaderPauseAfterSlowAnswersHaveRaisedTheHedgeDelay`.

**Cost.** While an index takes over 2 s to answer, its calls are hedged: one in ten, or all of them on an event loop
that has had no answer from that node for 200 ms.
