# A DeleteBucket that got 503 took effect after later writes

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The link to home was cut during a DeleteBucket, which got 503. A client at home then stored
a part in the bucket. After the link healed, the bucket and the part were deleted.

**Cause.** The proposal that begins the deletion attempt arrived late, and the map's leader finished
any attempt whose coordinator had stopped.

**Fix.** The leader aborts such an attempt and reopens the bucket. Only a running request proposes the
removal, and only after every shard is closed, so no write can precede a late removal.

**Test.** `BucketTest.keepsABucketWhoseDeletionBeginsAfterItsRefusal`.

**Cost.** A DeleteBucket whose gateway dies must be repeated. The leader waits 6 s instead of 4 s, so that
it does not abort a slow attempt, and the bucket can be closed for that long. A map leader of an earlier
release still finishes the deletion.
