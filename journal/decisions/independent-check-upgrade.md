# An independent check of the upgrade to 0.4.0, and of the paths that no tester had tried

The tester is a model that wrote none of the server's code. It read the code behind each promise, and aimed cases at it with boto3 and
`bench record`, on 5 to 17 real processes. The machine's load average was 150 to 390, so no time here is a measurement. Each case ran once,
unless noted.

## Finds

None lost data or returned wrong bytes.

| Find | Outcome |
|---|---|
| `init` blamed the certificate authority if its node restarted between its two calls | [Fixed](../bugs/founding-request-reached-another-node.md) |
| By reading: the log of admin changes has the prefix and cursor of `standby recover`, and the key of the console's demo | [Fixed](../bugs/node-log-kept-erased-names.md) |
| The receipt of `erase` names a notification target that blocks it by its id, not its name | Left |

## Upgrades

| Case | Result |
|---|---|
| The real 0.3.0 opened the fixture of 0.1.0, and wrote more. Under checked load, 16 of 17 nodes were upgraded, with one node of each release killed on the way. | Both releases' `fsck` was clean. |
| With one node on 0.3.0: versioning, tags, encryption, lifecycle, ownership, a standby and `erase` | Each was refused. Listing, reading and deleting the version `null` worked. |
| SIGKILL of all nodes, and a rollback of all to 0.3.0; later the same in the other direction | Resumed without consent both times |
| The last node upgraded during a partition | The version rose only after the heal. |
| All of the above | 0 violations in 6,292 operations. All 2,202 other uploads were right, as was one with parts from before, during and after the rollback. 143 objects kept their bytes, ETags, dates, metadata, checksums and parts. |
| On those 143: versioning, a master key, a copy of each, overwrites, deletes, expiry by tags, events with a backfill, a standby with another shard count, a failover, two killed nodes, a failback, `undelete`, a move and `erase` | Every version `null` was right after each step, and every copy after both failovers. 0 violations in 1,318 operations with versions. The usage equalled the listing. |
| The same features on the fixtures of 0.2.0 and 0.3.0, after an upgrade with a stop | The same, in 1,456 and 1,404 operations. Each old key had exactly its events, in sequencer order. |
| Plaintext that 0.3.0 wrote and cached, and slow uploads that spanned the rise; deleted before, during and after the upgrade; then `erase --wait` | Logs, replicas, reused files and a cache held their names or bytes before, and no file afterwards. The others were right. |

## Power loss

Each of 12 nodes had its own ext4 on a loop device, mounted with `data=writeback,noauto_da_alloc,commit=300`, so that no node's sync
saved another's metadata. A cut stopped the processes, shut the file systems down without a flush, and mounted them again. An unsynced control
file never survived. Six cuts hit all nodes, the home or the nearby region, under ten writers of 100 B to 6 MB, with and without versions, and
with the previous round's objects just deleted.

Each resumed without consent. All 1,660 acknowledged uploads were right before and after the drain, and `fsck --verify` was clean.
A loop device has no volatile cache, so this cannot show a missing flush after a direct write, or a torn sector.

## Other paths

| Path | Case | Result |
|---|---|---|
| `OpenSnapshot` | On five running voters: the snapshots' tables deleted; all tables and logs; twice within 1 s; every file of the snapshots; every file of the groups; all tables every 50 ms for 5 s. SIGKILL of all after each. | No consent, and all 5,703 uploads. With a snapshot every few seconds, 11 replicas had to copy their group, presumably because theirs was not open yet. That limit is documented. |
| Repeated responses as evidence | 5% loss; 3% in bursts of 100 ms; one-way cuts in each direction, one with loss | No upload failed, and none took 1 s. Only the bursts moved a node to a detour needlessly. 0 violations in 1,816 operations. |
| `links.overflow` | A backlog of 330 MB through a cut transit link, a paused forwarder, a killed transit region, a cut direct link, and `links.transit: false` | All 2,205 objects were right at home, no upload failed, and nothing crossed the region that refused. |
| Pushed reads | Three simultaneous viewers of random ranges of versions, with SSE-C, a master key or plaintext: at home, pending in a third region, over a detour, with loss, during and after a rewrite, and with two holders and two caches killed | All 1,224 were right, and the counter of pushed bytes rose. |
| Restore of three homes | Every disk of a spread map, with a following and a frozen standby and queued events | All seven groups waited for consent. Every version and event was there. |
| Erasure without a lock | Three runs of `erase --wait` beside uploads | None of 886 failed. |
| A replica's shutdown on a stalled disk | Syncs of 8 s on a leader, and then a renamed directory, or SIGTERM | None of 3,493 uploads failed. The disk's queue was not shown to be full. |
| An orphaned log | Two data disks replaced beside `consensus.log_directory`, and a key deleted meanwhile | Its name left all files. |
| Renames | `rows-1` with five suffixes; `group-2` back and forth for 12 s, on all five voters | No exit, no new directory, and all 1,756 uploads |
| The console's demo | Real double and triple clicks and a repeated Enter in Chromium, at two widths | Each was saved, and said so. |
| `oldest_pending_seconds` | After a delete, an overwrite, and restarts of the leader and of two nearby nodes | Within 1.5 s of the oldest live upload's answer |

The erasure of tails from before feature version 3 was only read: it needs an append that 0.2.0 has hedged.

## The fixture of feature version 4

Ciphertext does not compress, so the objects of the earlier fixtures would take over 20 MB. `format-4-features.tar.gz` has small ones instead.
It has three homes, and so a spread map. Its webhook is port 0, so its events stay queued and can reach no other program.

From format 4 on, a node detects that an unpacked archive is a copy. Deleting that record would need the test to open the Raft log first, and so
to change the crashed state. `FeatureFormatIT` instead gives the consent that a restore needs.

## Wrong guesses

- The first two runs of the restarted node passed, because the proxy never matched the request that should have triggered the fault.
- A distant read took 7 s. Its region was presumably still on a detour over a congested link; without that, the slowest took 0.8 s.
- The first run of the overflow drained before its last five faults, and was repeated with slower links.
