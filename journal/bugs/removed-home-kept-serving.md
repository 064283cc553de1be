# A home that was removed by force kept serving

**Found by** the authors, as a documented limit. An independent test by a model reproduced it on real processes, and a design review by a model showed that a fix exists.

**How it showed.** One of three homes was cut off, and `region remove-lost --force` removed it. `key revoke` succeeded. 45 s into the partition, that home accepted the key in 10 of 10 reads,
and acknowledged 10 writes that were lost.

**Cause.** Only a bucket with a standby needed a lease, and the removal waited for none.

**Fix and cost.** [A lease for the whole home](../decisions/home-lease.md). A home without it also fails its health checks.

**Tests.** `RemovedHomeSimulationTest`, `HomeLeaseTest`. They replace the expected failure in `LostHomeTest`, which demanded that the key leave a map copy that no message reaches.
The former requires instead that the removed home refuses a revoked key's GET and PUT.
`CutOffHomeSimulationTest` now expects service after a power cut in isolation only with `membership.requires_home_lease` off.
