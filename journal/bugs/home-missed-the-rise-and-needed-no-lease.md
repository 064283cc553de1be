# A home that missed the rise to feature version 5 needed no lease

**Found by** an independent test by a model, on real processes.

**How it showed.** A home was cut off in the round trip between the mark of its data directories and the arrival of the map with version 5. The other regions showed version 5, and `region remove-lost`
waited for the lease and succeeded. The home then accepted a revoked key, and acknowledged writes that were lost.

**Cause.** A home needed a lease only if its own map had version 5, but the removal counts the rise as a grant.

**Fix.** A home needs a lease from the mark on, also after a restart. Until the rise, each read of the map gives it one.

**Cost.** That lease lasts only 8 s. So if an upgrade stalls between the mark and the rise, a home that cannot read the map stops that early.

**Test.** `HomeLeaseTest.stopsARemovedHomeThatWasCutOffDuringTheRise`, which fails without the fix.
