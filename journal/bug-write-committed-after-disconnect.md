# A copy committed after its client had disconnected

Suspected by an independent tester, a model that wrote none of the code, and reproduced in a unit
test.

**Symptom.** A client whose long copy timed out closed the connection and wrote the key again. The
copy went on, and could commit over that write.

**Cause.** Only the reading of a request's body noticed a disconnect, and a copy has no body. The
same held for a put whose body had ended, and for writes that waited for admission or a session.

**Fix.** `RequestDeadline` knows the state of the connection. A copy checks it after each chunk, and
every write checks it before it is sent to the index. A commit that was sent earlier can still land
until its deadline, a few seconds later.

**Test.** `ReadAndCopyTest.abortsCopyWhoseClientHasDisconnected` and
`CopyRaceTest.reportsDisconnectToStore`.

**Cost.** A client that closes its connection without waiting for the answer usually stores nothing.
