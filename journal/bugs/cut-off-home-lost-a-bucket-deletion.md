# A home that had lost a DeleteBucket accepted writes

**Found by** the authors, who took it for [unfixable](resume-fenced-with-a-stale-map.md). A design review by a model showed that the argument was too narrow.

**How it showed.** A shard resumed without the closing of a bucket while the map's leader was unreachable. It acknowledged writes, which the deletion later removed.

**Cause.** The shard repeated a closing only from the leader's map. Its own copy might lack the attempt, and a closing by that copy had once [closed a live bucket for good](unconfirmed-map-closed-a-live-bucket.md).

**Fix.** With several homes, a deletion first waits until most index nodes of the bucket's home have saved its attempt. A shard that has resumed closes to writes, but not to reads,
each bucket that its own copy shows as closing or deleted. The map's leader later completes or reverts that.

**Cost.** With several homes, DeleteBucket takes up to two more round trips and 100 ms. If the map is lost for good during a deletion, a bucket whose shards resume stays read-only.

**Tests.** `LostCommitsTest.closesABucketWhoseDeletionIsStillRunningAlthoughTheMapHasNoLeader`, which was an expected failure, `anotherHomeRefusesWritesOnceItsOwnMapShowsTheDeletion`
and `LostHomeTest.deletesABucketOnlyOnceItsHomeHasSavedTheAttempt`.

**What remains.** Nodes whose map copies are rolled back too, and which reach no node that knows of the deletion, have the same input as if there had been none. They also need a
[lease](../decisions/home-lease.md) from a region that lacks it. `refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader` stays the expected failure.
