# The removal of a copy whose home was down stopped the copying of pending bytes

Seen once by an independent tester, a model that wrote none of the code.

**Symptom.** After a forced failover and `standby remove --accept-data-loss`, 35 MB stayed in a nearby region. The former home was down, but not removed.

**Cause.** Copiers ran, and reads asked the storage nodes, only for a bucket with a standby or in a cluster with a lost home. `lost-keys` assumed
that a removed copy has released its bytes, which its home does only when it returns.

**Fix.** A copy that was removed with consent counts as a source until the map records its purge. While its home is unreachable, an awaited row counts as
readable if nodes confirm it, and otherwise as lost. If that home returns first, it still purges the copy, as the operator has accepted. The consent is recorded only from feature version 5.

**Test.** `AwaitedBytesSimulationTest.copiesNearbyBytesOfARemovedCopyWhileItsHomeIsDown` failed without the fix.

**Cost.** The bucket's copiers poll until the purge.

The tester also saw `standby add` name the new standby's region as the source of these bytes. That message now names no region.
