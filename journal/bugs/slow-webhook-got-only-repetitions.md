# After one burst, a slow webhook got only repetitions

**Found by** an independent test by a model.

**Symptom.** A webhook with one worker and 0.4 s per request never got 167 of 400 events, but 540 repetitions.

**Cause.** Each bucket and shard kept 32 requests in flight, however many timed out. With four shards a request waited behind 127 others, which took
longer than its timeout.

**Fix.** A node has one window per target and lane. It starts at 8, grows while responses are fast, and halves at a timeout, down to 1. A timeout also halves the
size of the batches. See [the decision](../decisions/event-delivery.md).

**Cost.** The first burst after a node's start needs three or more round trips to reach 128 requests.

**Test.** `FaultyTargetTest.slowWebhookGetsEveryEvent`.
