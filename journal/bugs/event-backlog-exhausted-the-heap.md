# The backlog of a webhook that was down ended each leader in turn

**Found by** two independent tests by a model.

**Symptom.** 20 buckets had 32,000 queued events each for a webhook with `--batch-size 1000` that refused connections. The leader exited with
`OutOfMemoryError`, and then its successors.

**Cause.** Each bucket, target and shard kept at least 32 batches in memory, and repeated each of them. Nothing limited the sum.

**Fix.** A queue reads a page only with a reservation from its node's `EventDispatcher`, which has 64 MiB for all targets. A failed row is dropped from memory.
A target that cannot be reached gets one probe per lane and node, at most every 5 s. See [the decision](../decisions/event-delivery.md).

The standbys' queues had the same fault, with up to 2,048 rows per bucket and shard. Their pages now shrink as they use up 32 MiB per region (`PageBudget`), down to 8 KiB each.

**Cost.** With 100 targets, one that is slow or has just failed has 160 KiB, so its batches have about 50 events.

**Tests.** `EventDispatcherTest`, `PageBudgetTest`, and `FaultyTargetTest.unreachableTargetGetsOneProbeAtATime`.
