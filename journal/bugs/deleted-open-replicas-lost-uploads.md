# Uploads were acknowledged into deleted replica files

Found by looking for the siblings of the [deleted write-ahead files](deleted-write-ahead-files-lost-commits.md).

**Symptom.** `extents/open-*` and `extents/journal-*` were deleted on running nodes under load. `status` stayed clean until the
replicas were sealed, and 671 of 1,317 acknowledged uploads were unreadable.

**Cause.** Writes through an open descriptor succeed on an unlinked file. Only the directory was checked, every 2 s.

**Fix.** `OpenFile` compares the path's inode after each write, and for idle files every 2 s. It costs one `stat` per write.

| Option after a loss | Outcome |
|---|---|
| Fail the write, and have the replica repaired | Rejected: a clean-up job hits all replicas of an extent, and the descriptors then have the only copies. |
| Link the inode again | Linux refuses that for a file without links. |
| Copy the content from the descriptor to the path | Chosen. The journal and the replica writer need no change. |

A write fails if the directory itself is gone, and no file is created on what is left at its path.

**Test.** `FileSystemDiskTest.restoresAnOpenFileThatAnotherProgramDeleted` and `refusesTheFirstWriteAfterTheDirectoryIsReplaced`.

**Limits.** A sealed replica has no descriptor, so its deletion or damage is found by a read or the scrubber, and repaired from
other nodes. So is an open file that is truncated in place. A journal file that is lost while its node is down leaves replicas
short, which the inventory has repaired.
