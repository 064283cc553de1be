# An abandoned completion or abort overtook a later part

Found by a developer, a model, from the code. A simulation test reproduced it.

**Symptom.** A client gave up on an abort or a completion, and uploaded another part. The abandoned request arrived after that part's
acknowledgement, and discarded it.

**Cause.** `WriteSequencer` ordered a part only against the same part, and an abort against nothing.

**Fix.** A completion or an abort now also has its upload as a target. A part records its arrival there, and waits for a queued completion or abort, but
not for other parts, so concurrent parts still take one round trip.

**Cost.** A completion or abort within a round trip of a part through another gateway takes a second round trip.

**Test.** `AbandonedWriteTest.completionOrAbortOnTheLinkDoesNotOvertakeLaterPart`.

## What remains: an abandoned change of a bucket

Such a change commits in the map's group, and an upload in a shard, so neither sees the other. For up to 3.4 s after the close, the change can
follow its client's next upload. The gateway checks the connection before it sends the proposal, and a second check would leave the same race.
The order needs every shard of the bucket to hold its writes from before that check until the map's answer.
[That was built, and dropped](abandoned-bucket-change-applied-late.md). `RevocationTest.neverAppliesAProposalAfterItsClientHasLeft` is the expected failure.
