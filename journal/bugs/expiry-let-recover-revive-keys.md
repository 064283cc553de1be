# An expiry let `recover` revive a deleted or overwritten key

**Found by** an independent review by a model, which read [the first fix](recover-revived-deleted-keys.md). Reproduced in the shard's state machine.

**How it showed.** Only the former primary had a write. After a forced failover a client deleted that key in a versioned bucket, and a lifecycle rule removed
the marker, which was the key's only version. `recover` then made the lost object current. The same happened in an unversioned bucket when a rule with a size or tag filter
had expired the client's overwrite.

**Cause.** The marker or the overwrite was the only trace of the client's request, and an expiry left no tombstone. The first fix assumed that the same rule would remove what is recovered.

**Fix.** While the bucket has a former primary, no lone marker expires, and every other expiry that destroys a version leaves a tombstone. That of a null version from since the
failover covers all lost null versions. Any other covers only its own number, so that it hides no lost overwrite.

**Cost.** Lone markers stay until `resync` or `standby remove`, and each expiry until then takes 33 bytes.

**Test.** `RecoveryAfterExpiryTest`. Five of its six cases failed without the fix; the sixth guards against hiding a lost overwrite.
