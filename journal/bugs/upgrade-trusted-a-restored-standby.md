# The upgrade trusted copies that an earlier restore had emptied

**Found by** a review by a model of [the fix for restores](restore-after-a-failover-emptied-the-bucket.md), and then shown in the simulation.

**How it showed.** At feature version 4 a bucket failed over or moved, and its homes were restored from before that. After the rise to version 5:

| Between backup and restore | State |
|---|---|
| A failover and a failback | The standby was `FOLLOWING` without rows, and a planned failover lost every object. |
| A failover | The primary was empty, and `standby remove` deleted the only full copy without consent. |
| A move | The former home had purged the only copy at once. |

**Cause.** Shards notice a missed failover by a generation that version 4 does not record. The rise gave such a bucket its present generation, which every
shard had logged, and so confirmed whatever the restore had left.

**Fix.** The map's leader compares every version of both copies once, as `fsck` does. Until then the standby is `REPAIRING`, which holds back planned failovers and the end of a move.
If the primary has had a forced resume, `standby remove` and `resync` wait too, and a forced failover promises no position.

| Result | Action |
|---|---|
| The standby lacks versions, or has more than a primary that has lost no commit | A backfill |
| It has more than a primary that has had a forced resume | It is frozen, and `recover` returns them. |
| A version differs, as after a `resync` of 0.4.0 over equal numbers | It is frozen, and `resync` replaces it. |

A shard that has had a forced resume keeps a former copy until the rise, which makes that copy the frozen standby if the primary may have been restored too.

Two simpler designs were rejected on paper. A backfill of every standby sweeps the only full copy of an empty primary. Returning the bucket to the restored
copy, as at version 5, discards what clients have written to the empty primary since.

**Cost.** One scan of both copies for each bucket that has failed over, two at a time, which starts again with a new leader of the map. Its duration was not measured.
Until `recover`, an emptied bucket still answers `NoSuchKey`. Nothing records what clients deleted before the rise, so `recover` can revive such objects.
This applies only if 0.4.0 ran the restore: [this release suspends the bucket](restore-at-version-4-emptied-the-bucket.md).

**Test.** `RestoreBeforeUpgradeSimulationTest`.
