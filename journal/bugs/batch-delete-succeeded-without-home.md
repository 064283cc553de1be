# DeleteObjects answered 200 while home was unreachable

Found by an independent tester, a model that wrote none of the code.

**Symptom.** During a partition a batch of ten keys got a 200 with ten errors in its body. SDKs
neither raise nor retry that, so callers took the keys for deleted.

**Cause.** Each key had its own outcome, and none could fail the request.

**Fix.** If no key was deleted and any failed with a 5xx or `NoSuchBucket`, the request fails with
that error. A batch that deleted some keys reports each, as S3 does.

The tester also suspected that a `VersionId` of 4 MiB is echoed. It was, twice per answer. One above
256 characters now gives `MalformedXML`.

**Test.** `BatchDeleteTest`.

**Without the fix.** Without `checkBatchFailure`, `failsIfNoKeyReachedTheIndex` gets 200 instead of 503 or
404.

**Cost.** None.
