# A revoked key still changed buckets and created admin keys

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A distant client sent PutBucketPolicy in a loop. After its key's revocation and the policy's
deletion had both succeeded, the public policy was back, up to 3.2 s later. An admin key created new
admin keys in the same way.

**Cause.** The key was checked when the request arrived. The change was then tried again after each conflict,
on newer maps, and the revocation was itself such a conflict.

**Fix.** `MapUpdater.withPrecondition` runs a check on every map that a change tries to replace, after the
earlier changes of the same proposal. A proposal applies only to that map, so a change whose key was in
it precedes the revocation. The S3 API passes its caller to every bucket change. The admin API has
no list of guarded methods: `OperationsContext.services` returns only services that are restricted to the
running request's key, and throws outside a request.

Steps that only finish a committed change, such as confirming a revocation or reopening a bucket, stay
unrestricted, so a key can still revoke itself.

**Cost.** One scan of the keys per attempt.

**Tests.** `RevocationTest.commitsNoChangeAfterTheRevocationOfItsCaller` and
`refusesAChangeThatFollowsItsCallersRevocationInOneProposal`; `RevokedCallerSimulationTest`.
