# Tagging a key behind a delete marker answered 404

Found by an independent review by a model.

**Symptom.** Get, Put and DeleteObjectTagging without a version id gave `NoSuchKey` if the newest version was a marker. Amazon answers `MethodNotAllowed`,
according to the reports in moto's issue 9401 and LocalStack's issue 11180.

**Cause.** They looked for the current version, as other requests do.

**Fix.** They take the newest version. A change does so from feature version 5 on, because the shard logs its result. It has no cost.

**Tests.** `VersioningTest.refusesTagsForAKeyWhoseNewestVersionIsAMarker` and `BucketRulesIT.tagsEachVersionByItself`.
