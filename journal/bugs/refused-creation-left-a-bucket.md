# CreateBucket with tags answered 400, but created the bucket

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Near the cluster's limit on tags and rules, the request got `InvalidRequest`, and ListBuckets had the bucket.

**Cause.** The bucket and its tags were two changes of the map. A 503 between them had the same effect.

**Fix.** One change adds both. It saves the second change, and has no cost.

**Test.** `BucketSettingsTest.createsABucketWithItsTagsOrNotAtAll`.
