# Damaged index replicas

## Problem

In 0.1.0, one flipped bit in a table file of a shard's leader failed reads although four voters were
intact. Nothing verified the file: `status` and `fsck --verify` reported health, and a snapshot, which
is hard links to the same files, passed it to every rebuilt voter. A write that read the block threw
in the state machine, which ended the process, on every voter that had the file.

## What the libraries do

| Finding | What we do |
|---|---|
| RocksDB verifies a block only when it reads it from the file. | A scrubber opens each table with its own reader and cache. |
| A reader without a filter policy skips the filter partitions. | The verifying reader has one. `DamageDetectionTest` flips bits throughout a snapshot. |
| A manifest whose last record looks cut off opens as the state before it. | A snapshot has a CRC32C over its description, file names, sizes and small files. |
| Recovery ends the write-ahead log at the first bad record, and with recycled files cannot tell that from the real end. | A [count of acknowledged writes](../bugs/deleted-write-ahead-files-lost-commits.md) shows the loss. |
| After a failed compaction or write, the database refuses writes until it is reopened. | The first failure closes it. |
| JRaft renames a download over the previous snapshot before the state machine sees it. | Our writer verifies the download when it closes. |
| If closing a download throws `IOException`, JRaft loads the *previous* snapshot under the new index. | Our writer throws an unchecked exception, which fails the download. |
| JRaft allocates whatever the length fields in a snapshot's description say. | We check them against the file's size first. |
| A leader retries a snapshot for a dead follower every 100 ms. | The sender verifies each file when it is first requested, not the whole snapshot per attempt. |

## Options

**End the process and erase at the next start.** It takes the gateway and the storage role down, and
the other shards of the node. Reopening in the process gives the same guarantees, because a replica
returns under a new identity either way. It also covers a full disk and a failed fsync.

**Erase as soon as damage is found.** If every replica has a damaged file, as 0.1.0 could cause, all
would erase. So a damaged replica only reports an empty log, and keeps its files in place until a
leader or a resume offers another history. Even then it renames them, and deletes them once it is a
voter again, because the source may turn out to be damaged too.

**Let a damaged replica stay silent.** One flipped bit and a power loss would then need a forced
resume. Counting it as an empty disk lets the group resume by itself, and three such replicas need
consent like three empty disks.

**Replace the shared log by an empty one.** Every group of the node would then look like an old disk,
silently. Copying what is readable costs one read of the log, and marks only the groups that lose an
entry.

Rows that are damaged while the snapshot and the log verify are rebuilt locally, without a download.
