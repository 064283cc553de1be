# The removal of a destroyed home waits for another one

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Two of three homes were destroyed. `region remove-lost --timeout 20s` of one exited with 1 at "Fencing the
gateways", although the removal had taken effect and could not be undone. Without `--timeout`, it keeps waiting. The removal
of the other succeeded, and then so did the repeated first command.

**Cause.** The command ends once every remaining shard refuses the removed region's gateways. The other destroyed
home's shards cannot confirm that, and the message does not name them.

**Fix.** The message says that the removal is in effect, names the homes that do not answer, and advises removing them if they
are gone. The command still waits, because success would be wrong if the other home is only cut off.

**Test.** `RegionRoutesTest.namesTheHomeThatDelaysARemoval`.

**Without the fix.** The message is only "Fencing the gateways of fra in every shard.", without `syd`.

**Cost.** One more survey of the nodes in each step that waits for the fence.
