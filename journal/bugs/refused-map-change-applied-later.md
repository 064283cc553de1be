# A bucket change that got a 503 applied when the partition healed

Found by an independent test, by a model that wrote none of the code.

**How it showed.** PutBucketPolicy got a 503 as a partition began. The client saw that the policy was absent,
and uploaded a private object. After the healing, 15 and 45 s later, that object was public.

**Cause.** The proposal waited in its TCP connection. Only another change of the map could invalidate it.

**Fix.** As a shard's writes do, a proposal carries a reading that the leader's monotonic clock will have
passed when its sender gives up. The state machine ignores it in an entry with a later stamp or
another term. Every response of the leader has its clock, so the read before a proposal supplies it. A
read of the map also waits for a proposal that was logged in time, but has expired since.

A reset on closing the connection was rejected: a reset does not cross a partition either.

**The same mistake elsewhere.** A second independent test showed it in admin requests that a node forwards to an index
node: one that got a 503 started at the healing, and undid a later change. A deadline does not suit a step that may
scan for minutes. So the receiver renews a lease of 3 s from the sender, starts only with it, and checks it before each proposal. The
sender reports a failure only once the lease and its last proposal have expired (`ForwardingLeases`). That costs
such a request a round trip, and its failure up to 7.5 s. A step that changes no map, such as `force-resume`, is checked only at its start.

**Cost.** It needs feature version 5. A proposal has about 3.4 s instead of 3.8 s to arrive, and one that meets a
new leader takes another round trip.

**Tests.** `RevocationTest.neverAppliesAProposalThatArrivesAfterItsRefusal`, `ForwardingLeasesTest`.
