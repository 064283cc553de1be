# A cache node without the WAN stalls reads (open)

Found by an independent tester, a model that wrote none of the code.

**Symptom.** When one home node lost the WAN and kept the LAN, GETs of pending objects at other home gateways got no answer in 15 s. When both health hubs lost it, those gateways answered 503 for reachable bytes. `status` had no warning.

**Cause.** `HedgePolicy` never hedges a `CACHE` read while the cache node answers local probes. The probable cause of the second symptom is that only the hubs fetch remote reports, and that they are selected by LAN answers alone.

**Status.** No fix has been tried. A hedge by time alone would send reads twice over a congested link, so the cache node must report that its probes of all sources fail.

**Test.** `RemoteReadFailureTest.bypassesCacheNodeThatCannotReachTheSourceRegion` is an expected failure. The second symptom has no test.
