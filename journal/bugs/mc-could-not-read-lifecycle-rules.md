# `mc ilm` failed, and `mc stat` called active rules disabled

Found by an independent test, by a model that wrote none of the code.

**Cause.** minio-go adds `withUpdatedAt=true` to GetBucketLifecycle, and an unlisted parameter gets 501.

**Fix.** The parameter is accepted. It only asks for an optional header.

**Tests.** `LifecycleDocumentTest.returnsTheRulesToMinioClients`.
