# `region add` waits for a removed region

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** `region add` with the name of a region that was removed as lost waited until its `--timeout`, instead of
saying that names are never reused. Without that option, it keeps waiting. It changes nothing.

**Cause.** `RegionOperations.addRegion` waits for the region's nodes without checking its state, and none can join.

**Why it is open.** No fix was attempted.

**Test.** `RegionRoutesTest.refusesToAddARemovedRegion`, an expected failure.
