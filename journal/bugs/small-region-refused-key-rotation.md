# An index node in a small region refused key rotations

Found by a developer, a model, from reading the fix for [wrong clocks](leader-clock-deletes-uploads.md).

**Symptom.** An index node in a region with one or two index nodes never confirmed its clock, which `key rotate` requires.

**Cause.** `ClockSynchronizer` needs three clocks, and read only those of its own region.

**Fix.** Such a node reads the index nodes of all regions.

**Test.** `ClockSynchronizerTest.aRegionWithTooFewIndexNodesReadsTheClocksOfOtherRegions`.

**Cost.** One small call per second from such a node to each other index node.
