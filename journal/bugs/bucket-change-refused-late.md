# Bucket changes and self-copies got their 503 after up to 12 s

Found by an independent tester, a model that wrote none of the code, in a history of mixed requests under partitions.

**Symptom.** DeleteBucket took 10.9 s to fail, CreateBucket 7.2, PutBucketVersioning 11.6, and a copy onto its own key 11.9. The promise is 5 s.

**Cause.** Each call to the map had its own 3.8 s, a change queued behind a stuck batch, and the shards' confirmation had 8 s. A self-copy restarted its deadline for each attempt.

**Fix.** `ChangeDeadline` fails a bucket change at its request's deadline, and refuses its later proposals. A proposal can apply for 3.8 s, so the answer waits for that long after the last one;
answering sooner would let a refused change apply later. A self-copy's attempts share the deadline.

**Not built.** A timer in the gateway, which knows only when a precondition ran: a pause between that and the proposal would let the change apply after the answer. A shorter expiry
for the proposal, which would fail the other changes of its batch.

**Cost.** A change whose shard confirms after 5 to 8 s now gets a 503, and must be repeated. If home is lost over 0.9 s into a request that still proposes, the 503 comes within 5 s of the loss, as it
does [under backpressure](refusal-counted-from-the-loss-of-home.md), which stays open.

**Tests.** `BucketDeadlineTest`, `CopyRaceTest.startsNoAttemptBeyondTheRequestsDeadline`.
