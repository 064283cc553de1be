# `lost-keys` omits unfinished uploads

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A cold copy was restored in which a part of an unfinished multipart upload was pending. `status` reported an
unreadable extent and `fsck` exited with 1, but `lost-keys` listed nothing. The part holds the extent until its upload is
aborted or expires.

**Cause.** `ObjectLookup.findKeys` scans objects, and no parts.

**Fix.** From feature version 3, `lost-keys` also scans each shard's parts. The API returns the uploads in a field of their
own, and the command prints them on standard error: a script that deletes the listed keys would delete the intact object of
that name. The part cannot be dropped, since its disks may return.

**Tests.** `MultipartTest.theScanOfLostKeysFindsAnUnfinishedUpload`, `UploadScanTest` and
`LostKeysCommandTest.namesAnUnfinishedUploadOnlyOnStandardError`.

**Without the fix.** In the first, the "owners of the extent" are empty.

**Cost.** One scan of the parts per shard, only while an extent is lost or unreadable.
