# Requests for another home's bucket needed the first home

Found in a review of the code by a model that wrote none of it, and reproduced on a local cluster.

**Symptom.** With the first home down, `locate`, GetBucketCors and the CreateBucket that rclone sends
before an upload failed for a bucket of another home.

**Cause.** Each began with a linearizable read of the cluster map, which the first home holds.

**Fix.** `locate` uses the node's copy of the map, and refreshes it only if it lacks the bucket or a shard
refuses it. CreateBucket of a bucket in the gateway's copy asks that bucket's shard, as HeadBucket does,
and answers 409.

GetBucketCors and GetBucketPolicy still get 503. Those documents live in the map, and a gateway cannot
tell a dead first home from a partition behind which they were changed, so its copy could be a wrong
answer. The rules themselves keep applying.

**Test.** `LostFirstHomeIT`.

**Cost.** CreateBucket of an existing bucket gets 503 instead of 409 while that bucket's home is down.
