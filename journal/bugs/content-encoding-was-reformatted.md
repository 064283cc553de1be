# An aws-chunked upload changed the spacing of Content-Encoding

Found by an independent tester, a model that wrote none of the code: a streamed put of the JavaScript SDK with
`Content-Encoding: gzip,br` stored `gzip, br`.

**Cause.** To remove `aws-chunked`, `MetadataHeaders` split the list, trimmed its elements and joined them with `", "`.

**Fix.** Only that element and its comma are removed, and the result is trimmed. The tester's put now stores
`gzip,br`. Existing objects keep their value. The fix has no cost.

**Test.** `UploadValidationTest.removesOnlyAwsChunkedFromContentEncoding`. Without the fix:
`expected: "gzip,br" but was: "gzip, br"`.
