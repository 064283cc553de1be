# A long upload failed in a partition that its session survived

Found by an independent tester, a model that wrote none of the code. A PUT at 500 KB/s got a 503 during a partition of 45 s, and so did a fast PUT of 4.3 GB.

**Cause.** Only home registers extents, so a gateway has about six standby extents for a partition. The slow upload used them up because the idle timeout closed an extent after each chunk, and the fast one filled them. A chunk without an extent then failed its upload after 4.7 s, as if the client were waiting for an answer.

**Fix.** No extent expires while a registration has been unanswered for 1 s. An upload with more than 32 MiB still to come cannot have sent its last byte, so it pauses for up to the session's 5 minutes. The last full extent stays open and takes that upload's window of chunks every 20 s, because clients give up after 30 to 60 s without progress. Within its last 32 MiB an upload uses that extent at once, so that the 503 still follows its last byte within 5 s.

**Rejected.** Letting extents grow at full speed: a fast upload then reaches its last byte during the partition, and must be refused.

**Test.** `PartitionedUploadTest`.

**Without the fix.** If extents expire during a late registration and every upload counts as complete, four
cases fail in the partition, among them the slow upload.

**Cost.** Extents stay open until the partition ends, and one per event loop may reach four times its usual size. Once that one is full too, paused uploads stop advancing. A browser form without `Content-Length` counts as still sending until the gateway has read its end.
