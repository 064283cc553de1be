# The repair of a pending extent waited 30 s during its copy home

Found by an independent tester, a model that wrote none of the code.

**Symptom.** On a slow link, a dead nearby node's replica was replaced after 33 s instead of about 5 s.

**Cause.** `TaskPlanner.planPreemption` used `repair_delay` unless the extent was down to its last copy.

**Fix.** It uses the short delay of all pending extents. The copy continues under a displaced lease.

**Test.** `RepairBesideCopyTest.repairOfOneReplicaWaitsOnlyForTheShortDelay`.

**Without the fix.** With `repair_delay` restored, the test finds the dead node still in the placement.

**Cost.** An outage of 5 to 30 s now also repairs these extents. At feature version 1 it restarts their copies.
