# A replaced data disk orphans its Raft log

Found by an independent tester, a model that wrote none of the code. Partly fixed.

**Symptom.** An index node with `consensus.log_directory` got an empty data disk. The name of a deleted key was still
on its log disk after two erase deadlines, and after its decommission so was a valid secret.

**Cause.** Each data directory has its own `raft-UUID` directory on that disk, so that an empty one adopts no earlier
log. Nothing referred to the old directory any more.

**Fixed: the secrets.** A node marks its log with its cluster, its id and the path of its data, since nodes may share the disk.
At its removal it erases the map's entries from each of its orphaned logs. The shards' entries stay, for `shard import`.
A log that was orphaned before this release has no mark, and is not erased.

**Open: the key names.** Deleting an orphaned log at a start or at the deadline was rejected: a node cannot tell a replaced data
disk from an unmounted one, whose log may hold the last copy of a commit. The operator deletes the directory.

**Test.** `LogLocationTest`. `erasesOneGroupFromTheOrphanedLogsOfOnlyThisNode` fails without the erasure, and
`erasesKeyNamesFromAnOrphanedLog` is an expected failure.
