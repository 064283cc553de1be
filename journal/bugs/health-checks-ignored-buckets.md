# Health checks ignored which buckets a home serves

**Found by** an independent test of clients, by a model.

**How it showed.** A cut-off home refused its only bucket for want of the standby's lease, but its checks stayed 200, so a load balancer kept sending it every request, even after the failover.
And once the first home's only bucket had moved, the loss of that home failed `?home=*` on every gateway.

**Cause.** Readiness meant that a shard answers, and always counted the default home.

**Fix.** A shard's leader says in each answer whether it lacks the lease of buckets with a standby. A home is ready if it serves at least one of its buckets. The default home counts without a bucket only while no home has one,
or if a check names it. Omitting the leader's clock, as a home without its own lease does, would also have stopped the writes into its standbys.

**Cost.** With several homes, one reading of the clock for each answer. A home that still serves a bucket without a standby stays ready.

**Tests.** `ReadinessSimulationTest`, whose two tests were expected failures.
