# `erase` omitted the replicas that no catalog has

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A home was removed while a nearby region had a backlog, and a prefix was erased while the new primary still copied that. The receipt was complete,
but three replica files in the nearby region had the erased plaintext.

**Cause.** The erasure covered only the extents of live shards. Nodes keep a removed home's replicas whole while a bucket may need any of their bytes.
They do the same for extents and swaps that a shard has lost with its commits.

**Fix.** A node counts all of those in its answer. The erasure waits while the count falls, and names the node if it stays equal for 45 s.

**Tests.** In `AwaitedBytesSimulationTest`, `erasureNamesTheNodesThatKeepARemovedHomesReplicas` and `keepsAwaitedReplicasWhoseExtentTheFormerHomeHasLost` failed without the fix.

**Cost.** A node cannot tell whether such a replica has deleted plaintext. So no receipt is complete until the removed home's buckets are failed over or deleted, and their pending
bytes are copied. Nodes of release 0.4.0 report no count.
