# Writes committed after their clients had disconnected

Found by two independent testers, models that wrote none of the code.

**Symptom.** A client whose long copy timed out closed the connection, and then put or deleted the
destination with success. The copy went on and committed over that write, once 18 s after the close.
A gateway that resumed from a pause of 5 s did the same with the puts and deletes in its sockets: 20
of 20 newer versions were lost.

**Cause.** Only the reading of an incomplete body noticed a disconnect.

**Fix.** `RequestDeadline` knows the state of the connection. A copy checks it after each chunk, and
every write checks it before it is sent to the index. The state comes from the kernel, because after
a pause Netty delivers a request before the FIN behind it.

Bucket changes were missed at first: a resumed gateway made a bucket public again, and deleted one
that its client had recreated. They now check the connection against each version of the map, and
their proposal applies only to that version.

**Test.** `ReadAndCopyTest.abortsCopyWhoseClientHasDisconnected`,
`CopyRaceTest.reportsDisconnectToStore`, `ConnectionTest.dropsWriteWhoseClientClosedDuringPause`,
`HalfCloseTest.dropsBucketChangeWhoseClientClosedDuringPause` and
`BucketTest.checksThePreconditionAgainAfterAConcurrentChange`.

**Cost.** One `getsockopt` per write and per copied chunk. A client that closes its connection
without waiting for the answer usually stores nothing.

## What remained

This fix left two cases, and called both impossible to fix. That was wrong for a commit that is already
on the link; see [the later fix](abandoned-commit-overtook-next-write.md). It also missed
[resends](write-resent-after-disconnect.md).

**The close does not reach the gateway**, because the network delays it or a proxy hides it. The store
then receives the same bytes at the same times as in a run where two clients wrote, and the delayed
request was sent after the other's answer. In that run the late write must win. S3 requests carry no
client identity or sequence number, and `x-amz-date` is a client's wall clock in whole seconds.
A client that needs more uses `If-Match`, or waits for the answer, after which no write can land (I3).
