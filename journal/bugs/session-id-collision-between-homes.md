# With two homes, refused uploads were never reclaimed

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a partition and the deletion of every key, a home still stored 3,000,000 bytes.

**Cause.** A gateway's sessions in two homes can have the same id. When one expired,
`ShardedIndexClient.endSession` also stopped resolving the other's unanswered commits. That session lived
on, so neither the gateway nor recovery released their ranges.

**Fix.** `endSession` takes the home region, and affects only its shards.

**Test.** `CommitProtocolTest.endsSessionOnlyInItsHomeRegion`.

**Without the fix.** If `endSession` affects every shard, the test's commit in the other home is ended too.

**Cost.** None.
