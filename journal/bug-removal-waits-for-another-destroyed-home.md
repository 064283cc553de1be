# The removal of a destroyed home waits for another one

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** Two of three homes were destroyed. `region remove-lost --timeout 20s` of one exited with 1 at "Fencing the
gateways", although the removal had taken effect and could not be undone. Without `--timeout`, it keeps waiting. The removal
of the other succeeded, and then so did the repeated first command.

**Cause.** The command ends once every remaining shard refuses the removed region's gateways. The other destroyed
home's shards cannot confirm that, and the message does not name them.

**Why it is open.** No fix was attempted. Reporting success would be wrong if the other home is only cut off, so the command
should say that the removal is in effect, and which shards it awaits.

**Test.** `RegionRoutesTest.namesTheHomeThatDelaysARemoval`, an expected failure.
