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

## What cannot be fixed

A write that its client abandons can still follow that client's next write, in two cases.

**The close does not reach the gateway**, because the network delays it or a proxy hides it. The store
then receives the same bytes at the same times as in a run where two clients wrote, and the delayed
request was sent after the other's answer. In that run the late write must win. S3 requests carry no
client identity or sequence number, and `x-amz-date` is a client's wall clock in whole seconds.

**The commit is already on the link** (`AbandonedWriteTest`, an expected failure). The next write can
reach the shard through another gateway before anything that the first gateway sends after the close.
The leader then sees a write, followed by a commit from afar. That commit is either abandoned, or it
began just after the write's answer and must win. Its send time would tell, but is known only to
within a round trip, unless safety depends on synchronized clocks (I4).

| Option | Why it is no fix |
|---|---|
| Send an abort at the close, or stop resending | The abort travels behind the commit. |
| Have the leader ask the gateway before it logs a commit | A second round trip for every write. |
| Ask only if the key changed since the commit may have been sent | A second round trip for quick overwrites, and tombstones for deletes. A close during that answer's flight leaves the same race. |

The commit's deadline limits the second case to 4.7 s. A client that needs more uses `If-Match`, or
waits for the answer, after which no write can land (I3).
