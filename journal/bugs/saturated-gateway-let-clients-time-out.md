# A CPU-bound gateway let clients time out (partly fixed)

Found by an independent tester, a model that wrote none of the code. In a spike of 15,000 uploads/s with two retries against one core, 189,514 attempts failed without `SlowDown`, and recovery took 36 s.

**Cause.** During a storm the gateway delayed each refusal by about 2 s to keep its goodput. A pool of 7,500 connections then carries at most 3,750 attempts/s, and the rest time out in the client's queue. `Flow` also refused at most eight requests per start, so its own queue had no bound. Queued requests ran after their clients had closed.

**Fix.** No refusal is delayed. A loop that falls behind refuses 32 requests per start, and any that has queued for 2 s. A queued request is dropped if its client has closed.

**Test.** `SaturatedLoopTest` and `OverloadTest.dropsQueuedRequestWhoseClientHasClosed`. The tests that required the delay now require prompt refusals.

**Without the fix.** With eight refusals per start, no bound on the wait and no check of the client, 101,880
requests of `SaturatedLoopTest` stay unanswered, and the closed client's request runs.

**Cost.** Goodput falls during a storm. [overload-queues.md](../decisions/overload-queues.md) measured a third of the goodput without the delay, and less with more refusals per start.

**Still open.** That spike makes up to 675,000 attempts. Answering all within 10 s of its end takes 27,000 per second, or 37 µs each, and a refusal costs about 45 µs on an idle core. On a core shared with other loads, the change raised the refusals from about 3,000 to 10,000 per second, but 236,943 attempts still timed out and recovery took 35 s, against 449,343 and 42 s before (single runs).

`RetryStormTest` gives the production admission those CPU costs in virtual time. After a spike of 8,000 uploads/s, no attempt times out and none is refused after 10 s. At 15,000/s the refusals last about 18 s beyond the spike, so that case is expected to fail. No admission policy reaches 10 s there: an upload costs 135 µs if it is refused three times and more if it is stored, so the spike needs at least 30 s of CPU. The backlog waits in the client's pool, where the gateway cannot drop it. Only cheaper refusals or more cores help.

**Later.** With [refusals before the signature check](../decisions/overload-queues.md#refusals-before-the-signature-check), that spike caused no failure other than `SlowDown` on a quiet core, and its refusals ended after 13 s.
Clients that repeat refused requests at once are now [slowed](../decisions/refusal-pacing.md).
