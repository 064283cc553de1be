# Replicas with different bad blocks in the range map never repaired each other

Found by an independent tester, a model that wrote none of the code.

**Symptom.** One bit flipped in each of three replicas of a compacted extent, each in another block of its range map. No repair
succeeded, and 66 of 100 sampled objects gave 503.

**Cause.** A background read of data is bisected when it fails, but the range map had to come whole from one replica.

**Fix.** Both use `PlacementReader.readBisecting`.

**Test.** `PipelinedExtentCopierTest.combinesReplicasWithDifferentBadBlocksInTheRangeMap`.

**Cost.** None. Clients' reads still fail until the repair, as they do for data blocks.
