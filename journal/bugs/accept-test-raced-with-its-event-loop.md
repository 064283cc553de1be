# A test of accepted connections raced with its event loop

Found by CI on a saturated machine, once: `OverloadTest.acceptsWaitingConnectionsInFewPassesOfTheEventLoop` counted 34
connections in the first pass, and expects over 50.

**Cause, by reading.** The test queued a task that blocks the event loop, and connected without waiting for it to start.
A late loop accepted the first connections before it blocked.

**Fix.** The test waits until the loop is blocked. Its limit is unchanged.
