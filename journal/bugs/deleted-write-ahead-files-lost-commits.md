# Deleted or damaged write-ahead files lost commits silently

Found by independent testers, models that wrote none of the code.

**Symptom.** After `consensus/log/*.log` was deleted on five running voters, a restart lost 815 of 1,135 acknowledged uploads.
One flipped bit in that file cut a log from 500 entries to 50. `status` and `fsck --verify` were clean in both cases.

**Cause.** RocksDB writes and syncs through an open descriptor, and we checked only its lock file. Its recovery ends at the first
bad record, because with recycled files that is what the real end looks like.

## While the log is open

RocksDB's callback for a sealed memtable names no file, but runs before the first write to the new one, so `WriteAheadFiles` lists
the directory there. Each write then compares the inode and the first record header of every unflushed file. The header shows a
truncation, after which the next write restores the size.

| Option after a loss | Outcome |
|---|---|
| Fail the log and reopen it | Rejected: that discards the memtables, which are the only copy. One clean-up job runs on all voters at once, so it would also stop every group. |
| Flush | Fails by itself, because the flush recycles a file that was deleted too. |
| Create empty files under the missing names, then flush | Chosen. No replica stops. |
| Copy the open database (`LogRescue`) | Chosen where a flush cannot help: tables, the manifest or the directory are gone. The tables' descriptors are still open. |

The scrubber and `fsck --verify` open the running log's files a second time, read-only, and repair what a restart would lose in the
same two ways. A clean stop flushes.

## At a start

| Option | Outcome |
|---|---|
| A stricter `WALRecoveryMode` | RocksDB turns recycling off with it. |
| Search for a valid record after the bad one | Misses a deleted file and damage to the last record. A user's bytes can also imitate a record. |
| Record RocksDB's sequence number in another file | The manifest stores the last sequence number at each compaction, including unflushed writes, so their loss can pass. |
| Count each group's writes in the database and in another file | Chosen. It needs no knowledge of the format, and names the groups that lost something. |

The second file is not synced with each write, which would double the syncs. A kill leaves it exact, and a power loss up to 500 ms
behind. A last count does not show a hole, so `track_and_verify_wals` ends the recovery at a missing file. Release 0.3.0 ignores the
file, the key and those records. Its own logs are not checked at their first opening.

The first design marked such a replica as damaged. With the files deleted on all five voters, a forced resume would then have had
no history at all. The replica now keeps its intact prefix, and only counts like an empty disk.

## Wrong guesses

- `RocksDB.openReadOnly` creates a missing directory.
- A database that closes without its manifest writes one, with `CURRENT`, into whatever directory is at its path. So `CURRENT` alone
  does not prove that a database is there.

## Erasure without a lock

Emptying the recycled files excluded all reads and writes for two flushes, so that RocksDB could not reuse a file meanwhile.
`disableFileDeletions` also disables recycling. One flush then starts a new file, and the others are emptied beside reads and writes.

**Cost.** For each write of the log, a `stat` (0.8 µs of CPU, in place of the lock file's), a read of the header (2.8 µs) and a write
of the count (0.7 µs), each timed on ext4 in a loop of 100,000 calls. Also one more key per write, and two syncs a second. Commit
latency was not measured.

**Tests.** `LostLogFilesTest`, of whose 27 cases 22 fail without the fix, `LostDirectoryTest` and `DamageDetectionTest`. With it, the
tester's script loses 0 of 1,123 uploads.

## The tables of rows and snapshots

Deleting `*.sst` on all five voters lost the shard, since the log no longer holds what a snapshot covers. We first meant to copy the open rows,
like the log. That copy is no snapshot: it needs the applied index, a description and a checksum, and JRaft must be told of it. `OpenSnapshot` instead keeps a
descriptor of each file of the latest snapshot. A replica that reopens writes the missing ones again, and rebuilds its rows as after any damage.

The periodic check only opens the files. Restoring them there would race with a recursive deletion of the whole directory.

**Limit.** A snapshot is open within 500 ms of its creation. Files of a stopped node, and deleted directories, are lost like a disk.
