# A removed home's admin API accepted a revoked key

**Found by** an independent test of the operator's tools, by a model.

**How it showed.** A running home was cut off and removed, and an admin key was revoked. That home still answered the key's `status`, `usage`, `uploads` and `fsck`.

**Cause.** Any index node could confirm an admin key, since a revocation waits for all of them. It does not wait for a removed one, and only the shards checked the home's lease.

**Fix.** An index node says in its heartbeat if it lacks the lease, and then confirms no key. That also covers `lost-writes` and `lost-keys`, whose shard queries name no bucket, and which repair needs without a lease.

**Cost.** A home without its lease answers 503 to an admin key's `status`, as a nearby region that is cut off does. A monitoring key works.

**What remains.** `force-resume` needs no lease, since a home whose peers are destroyed has none, and [cannot tell that from its removal](../decisions/home-lease.md#why-two-removed-regions-cannot-be-stopped).
A removed node that is cut off also accepts a revoked monitoring key, which by design needs no other node.

**Test.** `HomeLeaseTest.confirmsAnAdminKeyWithoutALeaseOnlyForARecovery`, which also asserts the exception for a recovery.
