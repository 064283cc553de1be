# A change of roles hid replicas

Found by an independent tester, a model that wrote none of the code.

## Symptom

After `storage` was dropped from the roles of five nodes, 264 of 338 objects were unreadable, while
`rolling-restart`, `status` and `locate` reported health.

## Cause

A node ran the roles of its configuration, while the cluster used those in the map, which never
change. Nothing compared them.

## Fix

`generate` refuses to change a node's roles. A node whose configured roles differ from the map's
refuses to start, so it is `DOWN` and its replicas are repaired.

## Test

`TopologyTest.refusesARestartWithOtherRoles`,
`ClusterGeneratorTest.refusesToChangeTheRolesOfAnInitialOrAddedNode`.

## Without the fix

Without the two comparisons, both tests fail because the changed roles are accepted.

## Cost

A node whose roles were changed under an earlier release starts only once they are restored. Its
error names them.
