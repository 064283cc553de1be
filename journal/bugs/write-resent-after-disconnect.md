# A gateway resent a write after its client had left

Found by a model's review of the design, and shown on real processes by an independent test by a model.

**Symptom.** A shard's leader and the next node hung. Clients timed out after 0.3 s, closed their connections
and wrote their keys again through another gateway. All 40 of those acknowledged writes were undone: 20 by the
abandoned put, and 20 by the abandoned delete. Any wait at the shard did it, such as a lapsed lease.

**Cause.** The gateway checked the connection once, before it handed the write to the index client. `ShardCall`
then sent copies for 4.7 s, and `ShardWriter` began new sequences, without a check. `UploadMover` also copied a
whole body to a bucket's new home without one.

**Fix.** `BucketRef` carries the check, and `ShardWriter`, which every write passes, makes it before each copy.
After a close it sends the write's abort instead, so it still learns who owns the bytes. This needs no new
message, and so holds during a rolling upgrade. `UploadMover` checks after each chunk, waits for the shard of the
real key, and copies no part whose upload the new home lacks. It has no overall deadline, since its time grows with the
body, like a copy's.

**Cost.** One `getsockopt` for each further copy of a write. A moved part takes one more round trip.

**Tests.** `AbandonedWriteTest.resendsNoWriteAfterTheDisconnect`, and `DisconnectSimulationTest`, which reports
the overtaking when a connection is checked only once. The original case now loses 0 of 40.
