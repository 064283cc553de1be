# A CPU-bound gateway let clients time out (open)

Found by an independent tester, a model that wrote none of the code. In a spike of 15,000 uploads/s with two retries against one core, 189,514 attempts failed without `SlowDown`, and recovery took 36 s.

**Cause.** One core cannot refuse attempts as fast as they arrive, so they queue. `Flow` also limits and delays refusals to keep its goodput.

**Status.** Reproduced; nothing was tried beyond the attempts in [overload-queues.md](overload-queues.md).

**Test.** `SaturatedLoopTest.answersEveryRequestWithinFiveSecondsOfSpike` is expected to fail. It models the backlog in admission, and not the queue in the client.
