# Damaged replicas did not repair each other while a node was down

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Two replicas had different bad blocks, and the third one's node was down. Repair failed
again and again, and reads got 503.

**Cause.** A read was split only if all its sources were damaged, and an unreachable one outweighed
those.

**Fix.** A failed read counts its damaged sources. A copy splits it if there are at least two.

**Test.** `PipelinedExtentCopierTest.combinesDamagedReplicasWhileAnotherNodeIsDown`.

**Without the fix.** If a read is split only when all its sources are damaged, the test's copy fails with
`SOURCE_UNREACHABLE`.

**Cost.** Such a copy takes longer to fail if no running node has some block.
