# The last gateway of a standby's region could be decommissioned

Found by an independent tester, a model that wrote none of the code, by reading.

**Symptom.** No byte was copied to the standby afterwards, and a move never ended.

**Cause.** Only `standby add` required a gateway.

**Fix.** A decommission keeps one gateway in a region that may await bytes. `status` warns if the last one was removed as lost.

**Test.** `LastGatewayTest`.

The same review found two more faults of removals, which were fixed without a test. `node remove-lost` could call the repair complete
before the shards' leaders knew of the removal; it now waits for the map on all nodes that answer. `region remove` left a region without nodes
`DRAINING`.
