# Large writes collapsed a shard

**Found by** a model's measurement, with the five voters of one shard on one core.

**Symptom.** At three times the shard's capacity, uploads with 11 KB of key, headers and tags reached a goodput of 7%, and batch deletes of long keys 12%. After 10 s nothing succeeded,
small uploads included. Hedges sent each batch about five times.

**Cause.** The leader limited its pending writes by their number, and its log's queue at 32 MiB. That was over 10 s of this shard's work, so every write expired in the queue, and was still logged.

**Fix.** Writes above 600 bytes pass a window, which settles at the bytes that the shard commits in 300 ms. The excess waits at the leader, newest first, and is refused after 60% of its
timeout. An earlier refusal would make the gateway send the bytes again. A gateway does not hedge large writes for 5 s after one was slow or refused.
A model's review found that writes of one busy key could fill the window while they waited for a predecessor's checked copy. That copy now passes it.

**Cost.** During those 5 s, a large write to a leader that has hung is repeated only once that leader is reported down or replaced.

**Tests.** `LargeWriteWindowTest`, `WriteBacklogTest.takesSmallWritesAheadOfLargeOnesBeyondItsWindow` and `ShardCallOverloadTest.hedgesNoLargeCommitAfterTheLeaderHasRefusedOne`.
[The measurements](../decisions/limits-of-links-and-shards.md) are with those of the links.
