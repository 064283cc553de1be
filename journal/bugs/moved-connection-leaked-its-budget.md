# A connection that changed event loops leaked its buffer budget

Found by an intermittent failure of `ConnectionMoveTest` on a loaded machine.

**Symptom.** After all clients had left, the gateway still counted up to 536,427 buffered request bytes.
Such leaks accumulate until uploads get `SlowDown`.

**Cause.** `Channels.moveChannel` added its arrival listener after it had started the registration. The
target loop could read first, and the arrival then counted those queued bytes again.

**Fix.** The listener is on the promise before the registration starts.

**Test.** `ConnectionMoveTest.returnsAllMemoryOfClientsThatLeaveAtAnyStage`. On a loaded machine it failed
29 of 150 repetitions without the fix, and none of 60 with it.

**Cost.** None.
