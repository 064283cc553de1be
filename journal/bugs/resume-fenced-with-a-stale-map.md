# A resumed shard accepted writes into a deleted bucket

Found by the seeded simulation, after another change had shifted its schedule.

**Symptom.** Shards lost their latest commits two seconds after a bucket was deleted. A gateway with an old map then
stored an object in that bucket.

**Cause,** inferred from the code. The lost commits included the closing of the bucket. A resumed shard refuses maps
older than its leader's copy, but that copy lacked the deletion too.

**Fix.** The recovery reads the map from its leader before it sets the minimum version.

A first version fell back to the node's copy whenever the map had no leader. Now the shards in the map's own region
wait for one. Simply dropping the fallback repeated the whole recovery after each failed read, which fenced the region's
sessions again and used up thousands of incarnations each time. So only the read is retried, also for reopening buckets.

**Tests.** `LostCommitsTest.refusesMapsWithADeletedBucketAlthoughTheLeadersCopyIsStale` and
`theMapsRegionAcceptsNoWriteUntilTheMapHasALeader`.

**Without the fix.** With the leader's own copy as the minimum, the test's request gets `NO_SUCH_KEY` instead
of `STALE_MAP`.

**Cost.** After a resume, the first home's writes wait until the map's group has resumed too, and another home's up to 4 s.

**What cannot be fixed.** Another home then uses its own copy, which [has the attempt](cut-off-home-lost-a-bucket-deletion.md) unless it is rolled back too. If no node that it reaches has the newer map, it has the same
disks and messages as when no bucket was deleted and the first home is destroyed, which its buckets are promised to survive.

Refusing writes until the map's leader answers was built, for forced resumes only.
`anotherHomeAcceptsWritesWithoutTheMap` then failed: one dead voter and a power cut would end that home's writes for good.
The expected failure is `refusesMapsWithADeletedBucketAlthoughTheMapHasNoLeader`.

The gap ends with the partition, because the shard [closes the bucket](restore-kept-rows-of-a-deleted-bucket.md) once
the map's leader confirms the deletion (`anotherHomeClosesADeletedBucketOnceItLearnsOfTheDeletion`).
