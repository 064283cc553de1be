# One silent shard hid the lost extents of all others

Found by an independent tester, a model that wrote none of the code.

**Symptom.** While any shard of any home was silent, the gauges of lost and unavailable extents were absent, so their alerts could not fire.

**Cause.** The totals were dropped unless every shard had answered.

**Fix.** `status` reports a positive count of the shards that answer, with its warning. A count of 0 stays unknown. Drains and restarts
still need all shards.

**Test.** The end of `AwaitedBytesSimulationTest.namesTheKeysThatACopyHasLostWithANearbyRegion`.
