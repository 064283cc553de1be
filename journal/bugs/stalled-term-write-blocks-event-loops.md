# An election blocked the event loops of a node with a stalled log

Found by a model that checked the fixes' tests: `StalledReplicaTest` failed 4 of 7 runs on three
overloaded cores.

## Symptom

A replica whose log had stalled, and that met a higher term within the 4 s before the stall was
detected, blocked two event loops until the disk recovered. The shard got a new leader, but the node
reported no disk fault.

## Cause

JRaft stores a new term while it holds its node's lock, and the event loops need that lock.

## Fix

A running replica keeps a new term in memory, and the next change of its entries stores it in the same
synced batch. So the stored term is never below that of a stored entry.

A crash can lose a term in which the replica stored nothing. Raft syncs the term so that a voter never
returns to an earlier one, but here an identity ends with its process, which is also why votes are not
stored. The term of a resume or a join is still synced before the replica starts.

## Test

`StalledReplicaTest.anElectionDoesNotBlockTheEventLoopOfAStalledFollower`. With the synchronous write,
its task on the follower's event loop times out.
`GroupDiskTest.storesAnAdvancedTermWithTheNextChangeOfTheEntries` covers the stored term.

## Cost

None. The format is unchanged.
