# `standby remove` deleted the only bytes while a nearby region was silent

Found by an independent test, by a model, of the fix that makes a removal need proof.

**Symptom.** A nearby region was destroyed with a backlog that the standby had copied, but the primary had not. `standby remove` exited with 0
without consent, and 20 of 20 objects were lost.

**Cause.** `ByteGapFinder` trusted the catalogs' counts of unavailable extents. They cover nodes that their region reports as down, and nothing
reports the nodes of a region that is silent as a whole.

**Fix.** It asks every other node that holds a replica. The extents that need a silent one, by `RemovalRisk`, count like lost ones, so only the bucket's own
keys withhold the proof. A planned failover and the end of a move use the same check.

**Test.** `AwaitedBytesSimulationTest.findsNoProofWhileTheRegionWithACopysBytesIsSilent`.

**Cost.** One small call to each such node, and a wait of 1 s if one is silent.
