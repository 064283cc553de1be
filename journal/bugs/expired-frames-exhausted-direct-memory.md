# Traffic above a link's rate ended whole regions

Found by two independent tests, by models that wrote none of the code.

**Symptom.** 300 clients that listed from another region ended three of five index nodes with `OutOfMemoryError`, after a dozen
pages had succeeded. 200 clients that sent DeleteObjects ended all five gateways of their region. Downloads during a one-way
partition ended index nodes too.

**Cause.** A frame stayed in its connection's queue after its call had timed out, and the only limit was 256 MiB for each
connection. Once the queue took longer than the timeout, the link carried only expired frames, and hedges and retries queued behind
them. Admission learned of a queue only from answers, so it saw nothing. Batch deletes were not paced at all.

**Fix.** Frames carry their call's deadline and are dropped unsent, all queues of a node share one budget, and large frames with
short timeouts cross a congested link in turn. Drops and timeouts count as delay for admission, and calls that wait for a congested
link are not hedged. See [the decision](../decisions/send-queues.md).

**Tests.** `SendQueueTest`, `OverloadedLinkTest`, `PacedTrafficTest` and `ShardCallOverloadTest`.

**Cost.** One clock reading for each received request. A burst of listings that needs the link for more than half of their deadline
now gets `SlowDown` for the rest. Batch deletes and completions of many parts share the reads' part of the link. Below feature
version 5 a response has no deadline, so only the budget limits it.
