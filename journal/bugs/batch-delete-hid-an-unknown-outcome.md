# DeleteObjects answered `SlowDown` although a key may have been deleted

Found by a model that read the code, and reproduced in a unit test.

**Symptom.** One shard refused its keys of a batch, and the write to another shard timed out. If a refused key came first,
the request got `SlowDown` or `NoSuchBucket`. Both promise that nothing changed, but the other write may have been committed.

**Cause.** A batch without any deleted key failed with the error of its first key.

**Fix.** `ServiceUnavailable` and `InternalError`, which leave the outcome open, take precedence.

**Test.** `BatchDeleteTest.reportsAnUnknownOutcomeBeforeARefusal`. Without the fix, the two cases that begin with a refused
key fail, the first with `<Code>SlowDown</Code>` instead of `<Code>ServiceUnavailable</Code>`.

**Cost.** None.
