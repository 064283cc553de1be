# Requests for another home's bucket needed the first home

Found in a review of the code by a model that wrote none of it, and reproduced on a local cluster.

**Symptom.** With the first home down, `locate`, GetBucketCors and the CreateBucket that rclone sends
before an upload failed for a bucket of another home.

**Cause.** Each began with a linearizable read of the cluster map, which the first home holds.

**Fix.** `locate` uses the node's copy of the map, and refreshes it only if it lacks the bucket or a shard
refuses it. CreateBucket of a bucket in the gateway's copy asks that bucket's shard, as HeadBucket does,
and answers 409.

GetBucketCors and GetBucketPolicy cannot simply use the copy: a gateway cannot tell a dead first home from
a partition behind which the document was changed. From feature version 3 on, the shards of the bucket's
home order these reads and writes:

1. A change of either document succeeds only once those shards refuse older maps.
2. A read asks one of the shards, and refreshes the map if it is refused.
3. If the reader's map has a change that may not have reached all of them, the reader logs it there before
   it answers. Otherwise a change that got 503 could be read at one gateway, and its predecessor later at another.

A read still gets 503 if the shards know of a change that the gateway cannot fetch.

**Test.** `LostFirstHomeIT`, and `RevocationTest.neitherAcknowledgesNorReturnsCorsDocumentBeforeOlderMapsAreFenced`.

**Without the fix.** Without step 1, the change in `RevocationTest` succeeds although a shard is unreachable,
and without step 3 the read does.

**Cost.** While a bucket's own home is down, CreateBucket of it gets 503 instead of 409, and so do reads of its
documents and changes of its CORS rules. Such a change takes up to three more round trips.
