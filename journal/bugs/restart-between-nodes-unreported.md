# `status` missed a rolling restart that stopped between two nodes

Found by an independent tester, a model that wrote none of the code. After `rolling-restart` had timed out between two
nodes, `status` showed no warning. The next run resumed, and so skipped the node that had already restarted.

**Cause.** The warning read only the mark of the node whose restart is imminent.

**Fix.** Without that mark, `status` names the nodes that the run has yet to restart.

**Test.** `RestartWarningTest.namesTheNodesThatARunAwaitsBetweenTwoRestarts`, which got no warning without the fix.
