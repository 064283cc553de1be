# Listed times differed from `Last-Modified`

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `aws s3 sync --exact-timestamps` downloaded every object in every run. Two smaller
differences from S3 showed too: an empty `continuation-token` was not echoed, and an aws-chunked
chunk of the wrong size gave `InvalidRequest`.

**Cause.** `XmlWriter` wrote milliseconds, while S3 and the header count whole seconds.

**Fix.** Times in XML are whole seconds. The token is echoed whenever it was sent. Malformed
aws-chunked framing gives `IncompleteBody`.

**Test.** `ListingDocumentTest.listsTheTimeOfTheLastModifiedHeader` and
`echoesContinuationTokenOnlyIfSent`; `UploadValidationTest.refusesChunkOfWrongSize`.

**Without the fix.** With the three changes undone, the tests find milliseconds, no token and
`InvalidRequest`.

**Cost.** None.
