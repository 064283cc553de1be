# A restored copy resumed without consent

**Symptom.** Three or more voters started on old copies of their disks while no witness of the later commits answered. The
shard resumed, and served earlier versions. The cluster map did the same.

**A wrong conclusion.** [Earlier](shards-resumed-without-a-witness.md) we argued that no design can detect this, because
the disks are the same as after a power cut. Their contents are. Their inodes and times are not, unless a whole device or
file system was rolled back.

**Fix.** `CopyDetector` stores the identity of a marker file in the shared log. A log whose marker is missing or different is a
copy. Its replicas report `is_possibly_old`, and count like empty disks, so three of them need consent and two do not. A replica is
trusted again once its log lists an identity that it drew after the copy, since that entry follows the leader's whole history.

| Option | Verdict |
|---|---|
| One marker for the node's life | Not enough: `rsync` in place skips the unchanged marker, and restores an old log beside it. The marker is replaced within 2 s of a change of the log. |
| Inode and ctime alone | `chown` changes the ctime, and a power cut would then need consent. The birth time is accepted instead, where there is one. |
| The device number too | Rejected: it changes when a disk moves. |
| Deleting the old marker only | A backup of hard links keeps its inode. Its mtime is changed first. |
| A record only in the log | Repairing a damaged log copies just the groups' keys, so five intact nodes asked for consent after read errors. `DamagedReplicaTest` caught that. The record is now carried over. |

**On real processes,** with five nodes and all of them killed before each case, in one run before the fix was merged with the
detection of lost write-ahead files:

| Case | Result |
|---|---|
| The first start after 0.3.0; a power cut; a power cut with `chown -R` and `chmod -R` | Resumes by itself |
| `cp -a`; `rsync -a --inplace`; `cp -a` of 0.3.0's data; `shard mark-restored` | `AWAITING_CONSENT`, and healthy after `force-resume` |
| Back to 0.3.0 | Healthy |

**What remains.** A snapshot of a device keeps every attribute, and needs [other evidence](snapshot-resumed-without-consent.md). A log that 0.3.0 wrote last has no marker, and shows a copy only
by a birth time after its mtime. What is not detected needs `shard mark-restored`, and otherwise relies on the witnesses, as the expected failures
in `LateWitnessTest` and `RegionDiscoveryTest` show. Tests of the witnesses remove the markers from their restored disks.

**Tests.** `CopyDetectorTest` and `RestoredCopyTest`. Two older tests failed because their set-up copied all five voters.
`FullHomeIT` moves them to small devices, and now consents once. `BootstrapIT` stands for disks that are unmounted and return, so it
now moves the directories, and still requires a resume without consent.

**Format.** The marker and its record are written before feature version 4, as are the log's write counts, so that the protection
begins with the first start. Release 0.3.0 ignores both, and rollbacks to it were run with them.
