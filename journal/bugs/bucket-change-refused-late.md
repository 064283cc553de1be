# Bucket changes and self-copies got their 503 after up to 12 s

Found by an independent tester, a model that wrote none of the code, in a history of mixed requests under partitions.

**Symptom.** DeleteBucket took 10.9 s to fail, CreateBucket 7.2, PutBucketVersioning 11.6, and a copy onto its own key 11.9. The promise is 5 s.

**Cause.** Each call to the map had its own 3.8 s, a change queued behind a stuck batch, and the shards' confirmation had 8 s. A self-copy restarted its deadline for each attempt.

**Fix.** `ChangeDeadline` fails a bucket change at its request's deadline if the map's leader is silent, and refuses its later proposals. A proposal can apply for 3.8 s, so the answer waits for that long after the last one;
answering sooner would let a refused change apply later. A self-copy's attempts share the deadline.

**Not built.** A timer in the gateway, which knows only when a precondition ran: a pause between that and the proposal would let the change apply after the answer. A shorter expiry
for the proposal, which would fail the other changes of its batch.

**A first version failed.** Only a proposal extended the deadline. On a congested link of 1 Mbps, the client tests' change of a notification configuration was refused three times while it made progress.
A request that is a second old now reads the map every second.

**A second version let each answer extend the deadline.** A shard that did not confirm then delayed the 503 to 8 s, as a review by a model noted. Now only an answer that took over 470 ms does, since the
steps of a change fit into the deadline on a faster link.

**Cost.** Those reads. A change that meets an election of over 4 s gets a 503, as an upload does. On a congested link, a shard that does not confirm still delays the 503 by 8 s, and if home is lost, the 503 comes within 5 s of the loss, as it
does [under backpressure](refusal-counted-from-the-loss-of-home.md), which stays open.

**Tests.** `BucketDeadlineTest`, `CopyRaceTest.startsNoAttemptBeyondTheRequestsDeadline`. `BucketDeadlineTest.refusesInTimeIfAShardDoesNotConfirmTheChange` failed with the second version.
