# A cache node without the WAN stalled reads

Found by an independent tester, a model that wrote none of the code.

**Symptom.** When one home node lost the WAN and kept the LAN, GETs of pending objects at other home gateways got no answer in 15 s. When both health hubs lost it, those gateways answered 503 for reachable bytes.

**Causes.** A `CACHE` read is never hedged while the cache node answers local probes, and the cache node waited for each replica's timeout in turn. Only the hubs fetched the reports of other regions, and they are selected by LAN answers alone.

**Fix.** A cache node probes the replicas of a read that is 1 s old. When all probes fail, it fails the read, and later ones at once until a probe succeeds. The gateway then reads the replicas itself. A hedge by time alone would send reads twice over a congested link. A node whose hubs have relayed no report of a region for 3 s fetches it itself.

**Cost.** The first reads still wait about 3 s, and that node's share of the region's bytes is not cached. During a partition, every node sends two calls per second to each unreachable region. `status` has no warning of its own for the lost route.

**Tests.** `RemoteReadFailureTest.bypassesCacheNodeThatCannotReachTheSourceRegion` and `HealthTest.reachesOtherRegionsWhileBothHubsLackTheirRoute`.
