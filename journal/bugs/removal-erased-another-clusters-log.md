# A node's removal erased entries of another cluster's log

Found by an independent tester, a model that wrote none of the code, in the fix of [orphaned logs](orphaned-raft-log.md).

**Symptom.** Two clusters shared one `consensus.log_directory` and, as in containers, the path of their data directories.
The decommission of one's node 5 erased the map entries of the other's stopped node 5. No client lost data.

**Cause.** A log's mark named only the node id and the path.

**Fix.** It also names the cluster.

**Test.** `LogLocationTest.erasesOneGroupFromTheOrphanedLogsOfOnlyThisNode`.
