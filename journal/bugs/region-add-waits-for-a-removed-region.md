# `region add` waits for a removed region

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `region add` with the name of a region that was removed as lost waited until its `--timeout`, instead of
saying that names are never reused. Without that option, it keeps waiting. It changes nothing.

**Cause.** `RegionOperations.addRegion` waits for the region's nodes without checking its state, and none can join.

**Fix.** It refuses a region that is lost or removed. A draining one is still awaited, since its removal can be cancelled.

**Test.** `RegionRoutesTest.refusesToAddARemovedRegion`.

**Without the fix.** The step answers 200 with "Region fra has 0 of at least 3 storage nodes" instead of 400.

**Cost.** None.
