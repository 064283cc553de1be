# `region remove-lost` named nothing at risk, although a moved bucket had its only bytes there

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `bucket move`, with bytes still awaited, the former home was stopped. The report said `buckets=[]`, and
afterwards "0 extents are lost". 100 of 100 objects gave 503, and `lost-keys` failed.

**Cause.** The report named the buckets homed in the region, and examined the extents of the remaining shards. The list for
`node remove-lost` skipped the rows of a former primary, which is a standby. One silent shard failed the whole list.

**Fix.** Both lists add the awaited rows whose bytes the remaining nodes do not confirm, and the check of the consent does too. The request for
consent to a home's removal names each bucket whose remaining copy is not known to have all its bytes (`ByteGapFinder`). A
silent shard leaves out only its own keys, and the command says so.

**Tests.** In `AwaitedBytesSimulationTest`: `namesWhatOnlyASilentFormerHomeHasAsAtRisk`, `namesWhatOnlyTheNodesOfARunningFormerHomeHaveAsAtRisk`
and `provesThatACopyHasItsBytesOnlyOnceTheyHaveArrived`.

**Cost.** The report scans the awaited rows, unless all catalogs answer and show no extent at risk.
