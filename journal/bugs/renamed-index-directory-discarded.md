# Replicas discarded their history when a directory was renamed for two seconds

Found by an independent tester, a model that wrote none of the code. [An unreleased fix](deleted-index-directory-kept-voting.md) caused it.

**Symptom.** `consensus/group-1` was renamed and renamed back on five running voters. The shard then waited for consent,
and had lost acknowledged writes. With `consensus/log`, all groups stayed stopped.

**Cause.** The replicas reopened as soon as they had noticed the loss. A log without its group's directory passed for an
interrupted erase, and a missing log for a damaged one. Neither is undone when the directory returns.

**Fix.** A process that has used a directory does not reopen without it. `status` says to restore it or restart the node.

**Test.** `LostDirectoryTest.waitsForARenamedDirectoryAndKeepsItsHistory`. Without the fix, both cases reopen.

**Cost.** After a real deletion of one of these directories, the node needs a restart.

## Still open

A second tester's reruns of both cases passed. Repeated renames for 2 to 200 ms still made a replica recreate its directory or count
as damaged, probably because the check and the opening are separate steps. The run that finished recovered unaided and
lost nothing. No fix was tried. `LostDirectoryTest.doesNotRecreateADirectoryThatIsRenamedDuringTheReopening` is an expected failure.
