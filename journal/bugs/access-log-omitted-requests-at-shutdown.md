# The access log omitted the requests that SIGTERM cut off

Found by an independent test, by a model that wrote none of the code.

**How it showed.** 100 of 100 downloads that outlasted the shutdown timeout had no line, and none was counted as dropped.

**Cause.** The server only scheduled the closing of its connections, and closed the log at once.

**Fix.** The log counts the requests that have begun and have no record yet, and waits for them when it closes.
Waiting for the connections would not do: a write can commit after its connection has closed. What is still
running after 5 s is counted as dropped.

**Tests.** `AccessLogTest.logsARequestThatEndsAfterTheShutdownHasClosedItsConnection`.
