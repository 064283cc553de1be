# An open extent was not repaired while its writer's region was cut off

Found by an independent test by a model.

**Symptom.** A distant gateway acknowledged a copy, or an upload with `ship_home_first`, into an extent at home. Its region was
then cut off or destroyed. The three holders got an empty disk 45 s apart, no repair started, and the object was lost.

**Cause.** The repair of an open extent was left to its writer, which seals it. A cut-off writer cannot, and its session lasted
5 minutes, counted anew by each leader. The inventory knows no length of an open extent, so it reported no missing replica.

**Fix.** Every 2 s, `UnattendedExtentMonitor` inspects the open extents in reachable regions whose session is cut off or has ended.
A replica that is corrupt, or shorter than the longest one of an earlier round, is marked as damaged. That, or a node that is down for the
repair delay, ends the session. Recovery then seals the extent, and the regular repair follows.

The same mistake was in two more places:

- While an unavailable shard blocked a recovery, only a node that was down caused a prefix copy, not an empty disk. A second
  prefix copy also needed a new node for every replica that had ever failed, which five nodes do not have.
- A holder saved a pending extent's placement at its next tick, up to 2 s after the first append. After a power cut in that time and a
  partition, no interim repair knew of the extent. The save now starts with the append. The append does not wait for it, so
  a window of one file sync remains.

**Options that were rejected, by reading.** Prefix copies under the active session would keep long uploads alive, but cannot use a node
whose disk was emptied, so they never repair a region of three nodes. A comparison with the committed ranges, as in `fsck`, needs every shard.

**Cost.** Such a failure during a partition gives the running uploads of that session a 503, even if the extent has no committed byte.

**Tests.** `UnattendedExtentTest`, and `RepairInPartitionTest.pendingExtentSurvivesSpacedLossesAfterAPowerCutThatFollowsItsFirstAppend`.
