# A cache node's stalled disk delayed remote reads

Found by an independent tester, a model that wrote none of the code. While one node's data disk hung, reads of
objects that it had cached took up to 11.7 s, although all replicas at home were healthy.

**Cause.** A gateway hedges a call to a cache node only if that node fails a probe, since the call may be waiting
for the link. A node with a stalled disk answers probes, and its disk counts as faulty only after 10 s.

**Fix.** A read of a cache file fails after 2 s. The node drops the entry, and the gateway reads the replicas.
With that alone, downloads still took 10.7 s, so further reads fail at once while one is overdue.

**Test.** `RegionalCacheTest.readsTheReplicasWhileCacheDisksHang` and `waitsForAHungCacheDiskOnlyOnce`.

**Cost.** Cached bytes whose disk read takes over 2 s cross the link again.
