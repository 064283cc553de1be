# `region add` waited for a dead gateway

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With one gateway of the region dead, `region add --shards` created no shard and never ended.

**Cause.** It waited for every gateway in the map to accept uploads.

**Fix.** It does not wait for gateways that are known to be down, and names them. It still needs one
that accepts uploads.

**Test.** `RegionOperationsIT.makesANewRegionAHome`.

**Without the fix.** With the former wait, the test's command times out after 5 minutes at "5 of its 6
gateways accept uploads".
