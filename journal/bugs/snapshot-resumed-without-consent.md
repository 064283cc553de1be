# An unmarked snapshot resumed without consent

Independent tests by models showed it, and an independent review by a model proposed both parts of the fix.

**Symptom.** Three or more index nodes started from a block-level snapshot, or from original disks after their copies had run. Unless a witness of the later
commits answered, the shards resumed and served older versions. In a cluster of one region nothing ever reported it.

**Cause.** A snapshot keeps the inode and times of the marker, so `CopyDetector` saw a power cut. We had argued that nothing differs, but considered only the restored device.

**Fix.** The log's copy record has two more fields. Either makes the log count as a copy, which needs consent from three voters on.

| Evidence | Detects | Misses |
|---|---|---|
| A generation that rises with each marker, and is repeated in the storage directories and in systemd's cache directory | A rollback in place, and an original that returns | A rollback of those devices too |
| The serial numbers of the volume, from `/sys/dev/block` | A volume that was created from a snapshot, also on a new machine | A rollback in place; ZFS, Btrfs and devices without a number |

The generation's files are written after the log and not synced: a lower number hides a rollback, but never causes a false alarm. A sync every 2 s would delay the uploads on those disks.
A new log continues from the highest number, so a disk that returns after an empty one has run is detected too.

**On real processes,** five nodes of one region ran on an ext4 image, which was copied between two runs. One run each:

| Third start | Result |
|---|---|
| On the copy, under the image's name, with a cache directory | `AWAITING_CONSENT`, and resumed by `force-resume` |
| On the copy as another volume, without a cache directory | The same |
| On the original, as after a power cut | Resumes by itself |
| On the copy, under the image's name, without a cache directory | Resumes by itself: this is what remains |

**What remains.** A rollback of every device of the machine in place, such as the snapshot of a virtual machine. Then every byte that a node can read is as after a power cut at
the snapshot's time, so only a witness or consent at every resume can tell. The expected failures in `LateWitnessTest` and `RegionDiscoveryTest` show that case.
A node with one disk that does not run under the supplied unit has no second device, unless `CACHE_DIRECTORY` names one. A snapshot from the node's last 2 s has its latest generation.

**An original disk that returns on its old machine,** after a migration, is the same case. Take a cluster of one region, and two runs:

1. All nodes stop, and their disks are copied to new machines, which take writes. Those stop, and the old machines start.
2. All nodes stop, and start again.

The copies never write to the old machines, so each node reads the same bytes and gets the same messages in both, and the second must resume unaided. A counter elsewhere is a witness, which exists already.
Invalidating the original needs a command on the old machine, which is `shard mark-restored`. `SnapshotDetectionTest` has the expected failure.

If one or two current voters take part, their longer log wins. A write is lost then only if both lacked it, and no witness answers. Counting a voter as old if the best log names an identity that its own log lacks would
cover that. It was not built, because a power cut during a resume's election leaves four such voters, and would then need consent.

**Cost.** One small unsynced file per directory every 2 s while the log changes. Moving three stopped nodes to new volumes at once needs consent, as a file copy does.
The unit file has a new line. Like the marker, the fields are written at every feature version, and release 0.4.0 keeps them unchanged.

**Test.** `SnapshotDetectionTest`.
