# minio-js lost keys of a listing, or never ended it

Found by an independent tester, a model that wrote none of the code.

**Symptom.** minio-js listed 1,000 of 1,200 keys under `My Videos/` without an error, and repeated
its first page under `josé/`.

**Cause.** ListObjects sent `NextMarker` without a delimiter, which S3 does not. With
`encoding-type=url` its value is encoded, and minio-js sends it back without decoding it.

**Fix.** `NextMarker` is sent only with a delimiter. There minio-js would fail in the same way, so
`NextMarker` and `NextKeyMarker` escape only `%`, `+`, control characters and a leading or trailing
space. Clients that decode the marker get the same key as before.

minio-js still misplaces a page of a delimiter listing that ends at a key with one of those
characters. No value is right both for clients that decode it and for those that do not.

**Test.** `ListingDocumentTest.omitsNextMarkerWithoutDelimiter` and
`escapesInNextMarkerOnlyWhatDecodersNeed`.

**Cost.** None.
