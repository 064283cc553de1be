# A rolling restart went on while each restarted node lost its storage

Found by an independent tester, a model that wrote none of the code. An unused entry of `/etc/fstab` made each upgraded
node [exclude its only disk](bug-unrecorded-mount-point-took-replicas.md). `rolling-restart` upgraded three of five
nodes, and then uploads timed out.

**Cause.** It waited only for under-replicated extents, and repair had moved those to the remaining nodes.

**Fix.** It waits while any storage node has no usable disk, as it does for a node that is down.

**Test.** `RollingRestartTest.waitsWhileANodeHasNoUsableStorageDisk`, which found no obstacle without the fix.

**Cost.** Such a node must be mended or removed before a rolling restart.
