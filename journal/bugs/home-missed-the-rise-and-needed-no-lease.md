# A home that misses the rise to feature version 5 needs no lease (open)

**Found by** an independent test by a model, on real processes.

**How it showed.** A home was cut off in the round trip between the mark of its data directories and the arrival of the map with version 5. The other regions showed version 5, and `region remove-lost`
waited for the lease and succeeded. The home then accepted a revoked key, and acknowledged writes that were lost.

**Cause.** A home needs a lease only if its own map has version 5, but the removal counts the rise as a grant.

**Not yet tried.** The home could require a lease from the mark on. The initial lease lasts only 8 s, so an upgrade that stalls after the mark would then stop a cut-off home early.
The removal could instead name a home that has never asked for a lease, and demand that it be stopped.

**Test.** `HomeLeaseTest.stopsARemovedHomeThatWasCutOffDuringTheRise`, which is expected to fail.
