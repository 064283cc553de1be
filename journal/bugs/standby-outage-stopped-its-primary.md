# With two homes left, a standby's outage stopped its primary

**Found by** an independent test by a model.

**How it showed.** One of three homes was removed, which left three of the map's voters in one region and two in the other. When the first of those failed, a bucket of the second with a standby
answered 503 after 30 s.

**Cause.** A primary needed the short lease whenever the voters spanned regions, although only three regions make them survive the loss of any one.

**Fix.** A standby gets that lease only while three regions have index nodes, and the map's leader ends the existing ones afterwards. It keeps those of buckets in the removed home, whose failover must wait for them.

**Cost.** With two homes left, a forced failover needs the removal of the primary's region, as in a cluster that never had a third.

**Tests.** `TwoHomesSimulationTest.servesThePrimaryDuringAnOutageOfItsStandby`, which was an expected failure, and `endsTheLeaseOfAnEarlierStandbyUnlessItsPrimaryWasRemoved`.
