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

A commit that was sent before the close can still land until its deadline, a few seconds later. A
close that does not reach the gateway, because the network lost it or a proxy hides it, cannot be
detected.

**Test.** `ReadAndCopyTest.abortsCopyWhoseClientHasDisconnected`,
`CopyRaceTest.reportsDisconnectToStore` and `ConnectionTest.dropsWriteWhoseClientClosedDuringPause`.

**Cost.** One `getsockopt` per write and per copied chunk. A client that closes its connection
without waiting for the answer usually stores nothing.
