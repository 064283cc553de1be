# A home that had lost a DeleteBucket accepted writes

**Found by** the authors, who took it for [unfixable](resume-fenced-with-a-stale-map.md). A design review by a model showed that the argument was too narrow.

**How it showed.** A shard resumed without the closing of a bucket while the map's leader was unreachable. It acknowledged writes, which the deletion later removed.

**Cause.** The shard repeated a closing only from the leader's map. Its own copy might lack the attempt, and a closing by that copy had once [closed a live bucket for good](unconfirmed-map-closed-a-live-bucket.md).

**Fix.** With several homes, a deletion first waits until most index nodes of the bucket's home have saved its attempt. A shard that has resumed closes to writes, but not to reads,
each bucket that its own copy shows as closing or deleted. The map's leader later completes or reverts that.

**Cost.** With several homes, DeleteBucket takes up to two more round trips and 100 ms. If the map is lost for good during a deletion, a bucket whose shards resume stays read-only.

**Tests.** `LostCommitsTest.closesABucketWhoseDeletionIsStillRunningAlthoughTheMapHasNoLeader`, which was an expected failure, `anotherHomeRefusesWritesOnceItsOwnMapShowsTheDeletion`
and `LostHomeTest.deletesABucketOnlyOnceItsHomeHasSavedTheAttempt`.

## If the map copies are rolled back too

Such a home needs a [lease](../decisions/home-lease.md) before it serves. A simulation showed that it got one from a region that knew of the deletion, before that region's map had arrived. A grant now names the grantor's
map version, and counts only once the node has the first version that this grantor has named to its process. A storage node names none, because nobody adopts its copy. That can delay the first lease after a start by a second.
The test is `HomeLeaseTest.aRestoredHomeGetsNoLeaseBeforeItHasTheGrantorsMap`.

**What remains cannot be fixed.** It takes a region that has missed the deletion and still reaches nobody who knows of it, or a home that needs no lease. The rolled-back home then has the same disks and messages as if the
map's regions had been destroyed before any deletion, which it must outlast. Only the deletion could prevent that state, by waiting for most nodes of every region. No bucket could then be deleted while any region is away,
and the map is spread over three regions so that buckets can change then. Refusing writes until the map's leader answers [was built, and failed](resume-fenced-with-a-stale-map.md).
`refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader` stays the expected failure.
