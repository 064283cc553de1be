# A running node with a failed index disk kept its votes

Found by reading `VoterPlanner`.

**Symptom.** A node whose index disk had failed or hung still sent heartbeats, so no spare replaced it. Its shards ran on
four voters until an operator acted, and two more losses would have stopped them.

**Fix.** Heartbeats carry how long each replica has had no usable disk. The planner treats that like the time for which a node is
down, and such a node is no spare.

| Option | Verdict |
|---|---|
| Use the fault that `status` prints | Rejected: it lasts throughout a rebuild, which for a large shard exceeds the replacement delay. It is also read on the replica's event loop, which a hung disk can block. |
| One flag per node | Rejected: one damaged group would move all of the node's votes. |
| Forget the failure with the replica | Rejected: the emptied node has the least load, so it would be the next spare. The failure is reported for ten more minutes, or until a restart. |

**Tests.** `VoterReplacementTest` has the replacement, a disk that recovers in time, and the choice of a spare. `DeviceProbeTest`
and `RaftGroupTest` check the signal on real replicas.
