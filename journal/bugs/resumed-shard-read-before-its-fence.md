# A resumed shard served reads before it refused old maps

A lead of an independent tester, a model that wrote none of the code, reproduced in virtual time.

**Symptom.** While another shard was down, a gateway with an old map read an object of a deleted bucket from a resumed shard.

**Cause.** The recovery serves reads throughout, but raised the minimum map version last, after every shard had answered.

**Fix.** The leader also raises it at the start, and reads wait for that alone. Without a leader of the map it uses its
own copy, so that reads do not depend on that group.

**Test.** `LostCommitsTest.servesNoReadOfADeletedBucketDuringTheRecovery`. Without the fix, the read succeeds.

**Cost.** After a resume, reads wait up to 4 s for the map's leader.
