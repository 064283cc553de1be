# Uploads of different keys had the same id

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Concurrent multipart uploads in one bucket got equal ids, so an abort with one key's id and
another key ended that key's upload instead of getting `NoSuchUpload`.

**Cause.** The id was the shard's counter, and each shard counts from 1.

**Fix.** The gateway adds a random 64-bit nonce to the id's suffix, which the index compares and does not
interpret. Earlier ids stay valid, and 0.2.0 accepts the new ones. At feature version 1 an id has no
suffix, and can still repeat.

**Test.** `MultipartChecksumTest.issuesDistinctIdsWhenTheIndexRepeatsAnUploadNumber`.

**Cost.** An id is 17 characters longer.
