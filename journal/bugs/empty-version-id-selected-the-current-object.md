# An empty versionId selected the current object

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With `--version-id "$ID"` and an unset variable, a read returned the current object, and a
delete added a marker. In a suspended bucket that destroyed the current object, in three of three runs.
S3 answers 400 `InvalidArgument`.

**Cause.** The empty string is also the internal name of the current version.

**Fix.** An empty `versionId` in a query or in `x-amz-copy-source` gets 400. An empty `VersionId` element
of DeleteObjects still means none, because we found no record of what S3 does with it.

**Test.** `VersioningIT.refusesAnEmptyVersionId`.
