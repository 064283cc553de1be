# `lost-keys` omits unfinished uploads

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** A cold copy was restored in which a part of an unfinished multipart upload was pending. `status` reported an
unreadable extent and `fsck` exited with 1, but `lost-keys` listed nothing. The part holds the extent until its upload is
aborted or expires.

**Cause.** `ObjectLookup.findKeys` scans objects, and no parts.

**Why it is open.** No fix was attempted. It needs a new query, and a new kind of line in the output: with only the
upload's key, a script would delete the intact object of that name. The part cannot be dropped, since its disks may return.

**Test.** `MultipartTest.theScanOfLostKeysFindsAnUnfinishedUpload` in `index`, an expected failure.
