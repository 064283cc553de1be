# Batch deletes that overloaded a shard got ServiceUnavailable

**Found by** an independent test by a model.

**Symptom.** Of 60 simultaneous DeleteObjects in a bucket with 100 notification targets, the excess got `ServiceUnavailable` instead of `SlowDown`.

**Cause.** A leader whose log refused a costly command sent the same empty response as a node that knows no leader. And a gateway reported every
call that reached its deadline as unavailable, even if the leader had refused each attempt.

**Fix.** The leader answers `is_overloaded`. A call whose attempts were all refused or dropped unsent gets `SlowDown`. No attempt starts in its last 2 s,
since one that is unanswered at the deadline may have had an effect. The refusal of a batch does not count as delay of the shard's small writes.

The answer still waits for the deadline. A relay of release 0.4.0 passes a refusal on although its earlier copy may be pending, and a write must not take effect after its answer.

**Tests.** `LeaderRelayTest` and `ShardCallOverloadTest.refusesABatchDeletionIfTheLeaderHasRefusedEveryAttempt`.
