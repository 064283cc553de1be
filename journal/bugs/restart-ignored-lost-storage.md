# A rolling restart went on while each restarted node lost its storage

Found by an independent tester, a model that wrote none of the code. An unused entry of `/etc/fstab` made each upgraded
node [exclude its only disk](unrecorded-mount-point-took-replicas.md). `rolling-restart` upgraded three of five
nodes, and then uploads timed out.

**Cause.** It waited only for under-replicated extents, and repair had moved those to the remaining nodes.

**Fix.** It waits while any storage node has no usable disk, as it does for a node that is down.

**Test.** `RollingRestartTest.waitsWhileANodeHasNoUsableStorageDisk`, which found no obstacle without the fix.

**Cost.** Such a node must be mended or removed before a rolling restart.

## Still open during an upgrade

A second tester reran the script: at feature version 3 the restart stops after one node, but the upgrade from 0.2.0 still
goes through three. Heartbeats report failed storage only from version 3, and nodes of 0.2.0, which know no storage faults,
can serve the command's steps. The fix left to try reads the nodes' own reports, and sends each step to an upgraded node.
`RollingRestartTest.waitsForANodeWithoutStorageDuringAnUpgrade` is an expected failure.
