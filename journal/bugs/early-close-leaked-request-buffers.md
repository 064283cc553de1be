# Connections that closed while changing loops leaked their buffers

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After 15,000 clients had closed right after sending a PUT, with or without credentials,
the gateway refused every completion with `SlowDown` until its restart.

**Cause.** A connection moves to another event loop before an upload. If it closes while its
deregistration is queued, Netty removes its handlers without `channelInactive`, which is where the
queued bytes are released.

**Fix.** `Channels.moveChannel` supplies the missing event, also for the internal connections that
it moves.

**Test.** `ConnectionMoveTest.returnsAllMemoryOfClientsThatLeaveAtAnyStage` cuts ten kinds of
request off at 50 offsets each, on four loops, and expects every budget at zero.

**Without the fix.** Without the supplied event, the test ends with 3,775,160 bytes in the budgets.

**Cost.** One more handler on a connection that has moved; reads and writes skip it.
