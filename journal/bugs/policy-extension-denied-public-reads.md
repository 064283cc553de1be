# Extending a bucket policy denied public reads

Found by an independent tester, a model that wrote none of the code.

**Symptom.** While the owner added five public prefixes, 50 of 882 remote reads of an object that
every policy made public got 403.

**Cause.** A shard refuses a request that was authorized with an outdated map, and the gateway
authorizes it again. For a public read, `IndexAccess` demanded the same policy text.

**Fix.** `BucketAccess.allowsPublicRead` evaluates the current policy for the request's key.

**Test.** `ReadAndCopyTest.authorizesPublicReadByCurrentPolicy`.

**Without the fix.** With the comparison of the policy's text, the test's read fails with "Access was
withdrawn".

**Cost.** None.
