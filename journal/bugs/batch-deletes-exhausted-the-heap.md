# Concurrent DeleteObjects requests exhausted a gateway's heap

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The bodies of 1,400 requests of 1,000 keys each ended together. A gateway with a heap of 1 GiB then answered
nothing for over 50 s. With 8,600 requests of 129 keys during a partition, one exited with `OutOfMemoryError`.

**Cause.** Admission runs before the body, and a request reserved only its XML, about 31 bytes per key. Until the answer,
each key holds about 650 bytes more.

**Fix.** Before it sends any deletion, a batch reserves 768 bytes per key in the budget for XML bodies, or gets `SlowDown`.

**Test.** `ClientMemoryTest.refusesABatchDeleteWhileTheKeysOfAnotherFillTheBudget`. Without the fix, the second batch
gets a `DeleteResult` instead of `SlowDown`.

**Cost.** With a heap of 1 GiB, one access key can run at most about 120 full batches at once on a gateway.
