# A hung disk of the index's rows went unreported

Found by a developer, a model, from reading the fix for [stalled disks](stalled-disk-stopped-a-shard.md).

**Symptom.** With `consensus.log_directory` on another disk, a node's data directory was frozen. After 40 s the node
still led a shard, and `status` called every shard `HEALTHY`. Only the storage role warned, because it used that disk too.

**Cause.** Only writes of the log were timed. Rows are buffered in memory, so nothing waited for their disk.

**Fix.** With that setting, the node syncs a probe file beside the rows every 2 s. A probe that takes 10 s counts as
a stall, like one of the log.

**Test.** `DeviceProbeTest`, which blocks the probe on a FIFO.

**Cost.** With that setting, one small synced write every 2 s. If three voters' disks block it for 10 s together, the
shard is unavailable until one recovers.
