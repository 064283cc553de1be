# A restore swept the later writes from a surviving standby

**Found by** an independent test by a model, on real processes.

**How it showed.** After a backup, a bucket moved, got a standby in a third home, and took 30 writes. The first two homes were restored. Within seconds the standby was `FOLLOWING`
the restored copy, and had destroyed the only copy of those writes without consent.

**Cause.** The map's leader did not freeze a copy that had followed a primary, since the new primary would find the divergence in its positions. Those positions belonged to the shards of another home, so it found none.

**Fix.** A live copy with rows is frozen if it has a later generation than the chosen primary, and precedes any other candidate for that role. `recover` then returns its writes.

**Cost.** Such a standby needs a `resync` even if nothing was written since the backup.

**Test.** `RestoredCopiesSimulationTest.freezesASurvivingStandbyThatFollowedALaterPrimary`, which fails without the fix.

**The fix was incomplete,** as another independent test by a model saw by reading. The bucket's new minimum number came from the counters of the two kept homes, and a standby's counter does not follow
the versions that it copies. After a forced failover, the surviving writes were therefore all `CONFLICT`, and their numbers could be used again. The minimum is now computed as in a forced failover.
`recoversFromASurvivingStandbyWhosePrimaryHadHigherNumbers` fails without that.

That test then showed it on real processes, and once also with an unchanged home, probably because the counters were read before the skip that ends a resume. Such a bucket now starts above the number that
the map has for its home (`CopyRolesTest.skipsTheLostNumbersOfAHomeThatHasYetToFinishItsResume`). A forced failover's skip of 2^51 was rejected there: each bucket would add it again, and 4,000 would use up all numbers.
