# A long upload failed in a partition that its session survived

Found by an independent tester, a model that wrote none of the code. A PUT at 500 KB/s got a 503 during a partition of 45 s.

**Cause.** The idle timeout closed an extent after each chunk. That used up the standby extents, and only home registers more.

**Fix.** No extent expires while a registration has been unanswered for 1 s. `PartitionedUploadTest.completesSlowUploadAfterPartition` checks it.

**Cost.** Those extents stay open until the partition ends.

**Still open.** An upload that fills all standby extents by size during a partition gets a 503, as a PUT of 4.3 GB did once. `continuesFastUploadBeyondItsStandbyExtents` is its expected failure. No fix was tried. Waiting for home instead needs to know that the client has not sent its last byte.
