# A failover skipped the lease of a removed home

**Found by** a model's review of 0.4.0, and shown on processes by an independent test by a model.

**How it showed.** A home that was only cut off was removed as lost, and its bucket forced to the standby. Both homes served for the rest of the lease, and the old one's writes were lost.

**Cause.** The failover took the removal as proof that the home had stopped, and omitted its wait.

**Fix.** It waits whenever the primary has a lease.

**Cost.** 34 s for each forced failover from a removed home. Those of several buckets can run at once.

**Test.** `FailoverHistorySimulationTest.waitsForTheLeaseOfAHomeThatWasRemovedButStillRuns`.
