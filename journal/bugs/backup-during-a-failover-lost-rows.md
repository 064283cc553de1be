# A backup from during a failover lost the standby's last batches

**Found by** a review by a model of [the fix for restores](restore-after-a-failover-emptied-the-bucket.md), and then shown in the simulation.

**How it showed.** The homes were stopped for a backup while a failover waited for the standby. The failover succeeded later. After a restore, the new primary
lacked an acknowledged object, and the former one, which had it, was a `FOLLOWING` standby.

**Cause.** A shard that had logged the attempt counted as having had its part in the failover. The attempt precedes the standby's last batches, however.

**Fix.** Both copies' settings say that an attempt runs, and a shard stores its resume number with them. A forced resume between the attempt and the swap
marks the copy like a missed failover, so the bucket returns to the copy that last took writes.

Forgetting the attempt at a forced resume would need no stored number, but the restored node's own map would make the shard log it again.

**Cost.** A failover that spans a forced resume is undone, even if it was complete. It needs feature version 5.

**Test.** `RestoredCopiesSimulationTest.undoesAFailoverWhoseAttemptRanAtTheBackup`.
