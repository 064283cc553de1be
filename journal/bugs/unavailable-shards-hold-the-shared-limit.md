# Writes to unavailable shards hold the limit of all shards (open)

Suspected by an independent tester, a model that read the code, and then shown in virtual time. It has not been shown on real nodes.

**Symptom.** Twelve shards take 12,000 writes/s. All stall for 1.5 s, and six stay unavailable. The other six then have about 3 s of their writes refused.
Nothing is refused after that stall alone, or if it lasts 1 s.

**Cause.** The stall sets the flow's limit, which then falls to what the path needs. A write to an unavailable shard counts against it until its deadline of 4.7 s, and leaves no room for others.

**Considered, not built.** Releasing the permit of a write whose shard is silent frees only later writes, while the earlier ones fill the limit. It would also exempt every shard that is merely idle.
A fix has to count each flow's open writes per shard, and leave those of a silent shard out of the limit while other shards answer.

**Test.** `SlowShardTest.refusesNoOtherWritesIfHalfOfTheShardsFailDuringALongStall`, an expected failure.
