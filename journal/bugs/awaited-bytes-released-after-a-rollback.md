# Two more rollbacks released bytes that another home awaited

**Found by** reviews by models of [the fix for restored sessions](restored-home-released-awaited-ranges.md) and of [the choice of copies](../decisions/copies-after-a-rollback.md), and then shown in the simulation.

**How it showed.** After a forced failover, an object became unreadable although its row and its replicas had survived the rollback.

| Rollback | Cause | Fix |
|---|---|---|
| Of the former home's shard that has the object, but not of the one that has its open extent | The extent's shard asked the other homes only after a forced resume of its own. | Each shard's answer to the fence of a session says whether it may have lost that session's commits. |
| Of both homes, to before a `resync` | The frozen copy's queue held the bytes of a version that a lost write had replaced. The map no longer had that queue, so the restored shard released them. | After a forced resume, a standby trims a removed queue only once no rolled-back shard of its primary awaits bytes (`AwaitedHolds`). |

The inventory and the purge of a removed copy were read for the same mistake; both already ask the awaiting home.

**Cost.** None without a forced resume. After one, such a queue, with the names of its keys, stays until the primary has its bytes or those objects are deleted, and below feature version 5 until the rise.

**Not covered.** A rollback that nobody detects before the resume is not forced, so it protects nothing. Asking after every power cut would keep all open extents uncopied while a standby's home is down.

**Tests.** `AwaitedBytesSimulationTest.keepsAwaitedBytesIfOnlyTheShardOfTheirOwnerHasLostCommits` and `RestoredCopiesSimulationTest.keepsTheReplacedBytesThatAFrozenCopyHeldAtTheBackup`. Both fail without their fix.
