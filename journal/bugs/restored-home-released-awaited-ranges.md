# A restored former home released the ranges that its successor awaited

**Found by** a review by a model of [the fix for lost extent rows](restored-home-deleted-awaited-replicas.md), and then shown in the simulation.

**How it showed.** A bucket failed over by force while bytes were pending in a nearby region. Its former home was restored from a backup that had their extent as open.
The objects written since the backup became unreadable, although their rows and all replicas had survived.

**Cause.** The recovery of a session seals each extent at the end of its last owned range. The restored shards had lost those owner rows.

**Fix.** For a session from before a forced resume, the recovery reads the rows that other homes await, and keeps their ranges too. It omits a range that
the replicas lack, since restored ones would all count as short after such a seal.

**Cost.** One scan of the awaited rows for each such session. While a home that may await bytes is silent and not removed, those sessions' extents stay open.
The kept ranges have no owner, so they stay allocated, like the bytes of any lost row.
[Two further cases](awaited-bytes-released-after-a-rollback.md) needed another fix.

**Test.** `AwaitedBytesSimulationTest.keepsAwaitedBytesThatFollowTheFormerHomesLastCommitInAnExtent`.
