# A copy of a key onto itself undid a newer write

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A metadata update (CopyObject onto its own key) of 20 MiB ran while another client
overwrote or deleted the key. Both got success, and the old bytes returned in 6 of 6 attempts, even
with `x-amz-copy-source-if-match`.

**Cause.** The source's conditions were evaluated at its lookup, and the commit had none.

**Fix.** The commit carries `WriteCondition.required_version`, the version that was read. After an
overwrite the copy starts again and evaluates all conditions on the new version; the third conflict
gives `SlowDown`. After a delete it gives `NoSuchKey`. Below feature version 3 the commit requires
the ETag instead, which misses only an overwrite with the same bytes.

No other request reads an object row and later replaces it. A copy to another key, or into a part,
stores a version that was current during the request, as in S3.

**Test.** `CopyRaceTest` and `ObjectOperationsTest.requiredVersionDetectsOverwriteWithSameEtag`.

**Without the fix.** With a commit that requires no version, `CopyRaceTest` reads the old bytes after the
overwrite, and a copy of the deleted key succeeds.

**Cost.** One new field in a logged command. A copy that meets a conflict transfers its bytes again.
