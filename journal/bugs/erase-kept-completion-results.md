# `erase` kept the tags and digests of multipart objects

Found by an independent test by a model.

**Symptom.** After `erase --wait` had reported "complete", and after the erase deadline, the tags of 20 of 24 deleted multipart objects were
still in the index, with their sizes and digests.

**Cause.** A shard keeps the result of the last write in each request slot, to answer its copies. That of a completion described the object,
and stayed until a later write used the slot. The upload's record also kept tags that the object had lost.

**Fix.** From feature version 5 on, the result names only the upload, and the record has no tags. A repetition takes the rest from the record, and the tags from the version.
A leader removes the results of earlier versions at its start and at each `erase`. It also removes an earlier record whose tags were deleted.

**Cost.** A completion whose reply is lost gets 503 if its object is deleted and erased within those seconds. Each new leader scans the
results three times. An upload from before feature version 5 can no longer be completed again once a tag of its object has been removed and erased.

**Tests.** `CompletionResultTest`, and `erasesTheTagsOfADeletedObject` and `erasesTheDigestOfADeletedObject` in `CompletionRecordSimulationTest`.
