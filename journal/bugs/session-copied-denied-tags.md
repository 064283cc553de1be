# Temporary credentials read forbidden tags through a copy

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A session without `s3:GetObjectTagging` on an object copied it into its own prefix, and read the copy's tags.

**Cause.** A copy asked only for `s3:GetObject`. The check of tags covered public reads alone.

**Fix.** `TagOperations.mayReadTags` asks the session too. Copies, `x-amz-tagging-count` and the inheritance of a
version's metadata by a multipart upload, which had no check at all, use it.

**Cost.** Such a session must copy a tagged object with `x-amz-tagging-directive: REPLACE`.

**Tests.** `TemporaryCredentialsTest.sessionCopiesAndCountsTagsOnlyIfItMayReadThem`.
