# A replaced data disk orphans its Raft log

Found by an independent tester, a model that wrote none of the code.

**Symptom.** An index node with `consensus.log_directory` got an empty data disk. The name of a deleted key was still
on its log disk after two erase deadlines, and after its decommission so was a valid secret.

**Cause.** Each data directory has its own `raft-UUID` directory on that disk, so that an empty one adopts no earlier
log. Nothing referred to the old directory any more.

**Fixed: the secrets.** A node marks its log with its cluster, its id and the path of its data, since nodes may share the disk.
At its removal it erases the map's entries from each of its orphaned logs. The shards' entries stay, for `shard import`.
A log that was orphaned before this release has no mark, and is not erased.

**Fixed: the key names.** Deleting an orphaned log was first rejected: a node cannot tell a replaced data disk from an
unmounted one, whose log may hold the last copy of a commit. But that stops being true once the node is a voter again in
all its groups, for it then has every commit. `OrphanedLogEraser` waits for that, and for a quarter of `erase_deadline`
since the log's last write.

| Danger | Guard |
|---|---|
| The log belongs to an earlier founding, whose disks may return | Each log is marked with its history, and only the node's own is deleted. |
| The earlier data disk returns after all | Only `log/` is deleted, so its replicas count as damaged, and copy their groups' histories. |
| The node's new map lacks groups | It asks the map's leader first. |

Erasing each group's entries in that group's erasure cycle was rejected: it misses the groups that have replaced this
voter meanwhile, and a returning disk would find a log that looks intact.

**Limit.** A log that was orphaned before 0.4.0 has no mark of its history, and stays until an operator deletes it.

**Tests.** In `LogLocationTest`, `erasesOneGroupFromTheOrphanedLogsOfOnlyThisNode` and `erasesKeyNamesFromAnOrphanedLog`.
`OrphanedLogEraserTest` covers the wait.
