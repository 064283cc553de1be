# A restore at feature version 4 emptied a bucket that had changed its home

**Found by** a review by a model of [the fix for the upgrade](upgrade-trusted-a-restored-standby.md), and then shown in the simulation.

**How it showed.** A bucket moved or failed over at feature version 4, and its homes were restored from before that, still at version 4. The bucket answered `NoSuchKey` until `recover`.
After a move there and back, the rise purged its only copy, because a copy in the primary's own region cannot become a standby.
A restore after the rise was already right, whatever the backup's version.

**Cause.** The restored leader logged the map's settings. That opened the empty copy to clients, and erased the evidence that the shard had missed the failover.
The marks of version 5 cannot be logged beside replicas of 0.4.0.

**Fix.** The leader withholds those settings, also when another node sends them (`Suspensions`). It logs the previous ones with a failover attempt that never ends, which 0.4.0 applies as a fence too.

| The shard has logged | Evidence of a missed failover |
|---|---|
| No settings, or those of a primary | The map has another `minimum_number`. Every failover changes it, and promotes only a copy that has logged `is_standby`. |
| Those of a standby | The promotion arrives during the recovery from a forced resume. |

No client uses a suspended copy. So at the rise the map's leader gives the bucket a new `failover_generation`, and [the rules of version 5](../decisions/copies-after-a-rollback.md) choose the primary.

Two designs were rejected on paper. A refusal in the leader's memory would cost a check on every request, and would not survive an election. A switch to the restored copy at the rise, if the
primary is empty, fails once a client has written one object.

**Cost.** Such a bucket answers 503 until the rise. A restored former primary that has logged its role as a standby counts as incomplete, so the other copy is frozen until a `resync`.

**Not covered.** A leader of 0.4.0 still logs the settings and purges at once, so the manual says to upgrade before a restore. A standby that learns of its promotion only after
its recovery, because it reached no current map, opens with the rows that it had at the backup. The comparison at the rise then freezes the other copy.

**Test.** `RestoreAtVersion4SimulationTest`; six of its eight cases fail without the fix. `RestoreBeforeUpgradeSimulationTest` now replaces the suspension by what 0.4.0 logs.
