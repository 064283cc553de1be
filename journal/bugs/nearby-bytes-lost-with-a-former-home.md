# Intact nearby bytes were unreadable without the former home

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a planned failover under a backlog, the former home was lost, and 42 of 100 sampled objects gave 503 for good.
After a forced one from a home with one surviving node, 49 of 92 did. The nearby region had three copies of each.

**Cause.** The storage nodes were searched only for the shard of an abandoned primary whose whole region was unreachable. A
planned failover records no abandonment, and one node makes a region reachable. `lost-keys` and `fsck` tested the region too.

**Fix.** A lost shard is always replaced by the search. A silent one is if another copy may await its bytes; its replicas and the
storage nodes complete each other's answers. The search includes interim replicas, and a node answers it only once it has loaded its records.
`fsck` and `lost-keys` record the shard that does not answer, and check the rest. `locate` works for such objects.

**Tests.** In `AwaitedBytesSimulationTest`: `copiesNearbyBytesIfTheHomeIsLostAfterAPlannedFailover` and
`readsNearbyBytesWhileTheFormerHomeRunsWithoutItsShards`.

**Cost.** While such a shard is silent, each request for locations that its replicas cannot answer goes to every storage node.
