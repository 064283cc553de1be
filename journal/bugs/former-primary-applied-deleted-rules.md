# A former primary that was cut off kept applying deleted lifecycle rules

Found by an independent test, by a model that wrote none of the code.

**How it showed.** After a forced failover and DeleteBucketLifecycle, the former primary expired its copies at
midnight. It sent events for ten live objects, and destroyed the one write that only it had.

**Cause.** The bucket's lease was checked for requests. `ExpiryTask` proposes its commands itself.

**Fix.** It asks `ShardReplica.mayServeBucket`, like a request, just before each proposal. The leader's other tasks
delete no version of a primary: detachments already checked the lease, and a failover ends unfinished uploads anyway.

**Cost.** A bucket with a lease expires nothing while its home is cut off.

**Tests.** `ExpiryGuardsTest.expiresOnlyWhileTheLeaseOfTheBucketIsHeld`.
