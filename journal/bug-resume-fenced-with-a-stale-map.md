# A resumed shard accepted writes into a deleted bucket

Found by the seeded simulation, after another change had shifted its schedule.

**Symptom.** Shards lost their latest commits two seconds after a bucket was deleted. A gateway with an old map then
stored an object in that bucket.

**Cause,** inferred from the code. The lost commits included the closing of the bucket. A resumed shard refuses maps
older than its leader's copy, but that copy lacked the deletion too.

**Fix.** The recovery reads the map from its leader before it sets the minimum version.

**Test.** `LostCommitsTest.refusesMapsWithADeletedBucketAlthoughTheLeadersCopyIsStale`.

**Cost and limit.** After a resume, writes wait up to 4 s for the map's leader. Without one, the shard uses its own
copy, because a home must resume while the map's region is unreachable. That case stays open; its expected failure is
`refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader`.
