# Replicas discarded their history when a directory was renamed for two seconds

Found by an independent tester, a model that wrote none of the code. [An unreleased fix](deleted-index-directory-kept-voting.md) caused it.

**Symptom.** `consensus/group-1` was renamed and renamed back on five running voters. The shard then waited for consent,
and had lost acknowledged writes. With `consensus/log`, all groups stayed stopped.

**Cause.** The replicas reopened as soon as they had noticed the loss. A log without its group's directory passed for an
interrupted erase, and a missing log for a damaged one. Neither is undone when the directory returns.

**Fix.** A process that has used a directory does not reopen without it. `status` says to restore it or restart the node.

**Test.** `LostDirectoryTest.waitsForARenamedDirectoryAndKeepsItsHistory`. Without the fix, both cases reopen.

**Cost.** After a real deletion of one of these directories, the node needs a restart.

## Renames during a reopening

A second tester's reruns of both cases passed. Repeated renames for 2 to 200 ms still made a replica recreate its directory or count
as damaged, because the check and the opening were separate steps. The run that finished recovered unaided and
lost nothing.

`GroupDirectory` now remembers the inodes of `group-N` and its `snapshots` across reopenings, and creates only a directory that the
process has never seen. An inode does not show a rename there and back, but the `ctime` does. So a replica or the log's salvage
compares it before it erases a history or marks it as damaged, and otherwise retries.

**Tests.** `LostDirectoryTest.doesNotRecreateADirectoryThatIsRenamedDuringTheReopening` and
`keepsAHistoryWhoseDirectoryIsRenamedBetweenTwoOpenings`. The `ctime` comparison has no test of its own.

**Limit.** RocksDB and JRaft create their directories themselves while they open them. A rename within those milliseconds can
leave a new, empty directory. The node refuses it, and the operator deletes it before renaming the original back.
