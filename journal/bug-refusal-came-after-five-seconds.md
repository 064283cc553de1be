# A refusal came after more than 5 s (open)

Found by an independent tester, a model that wrote none of the code. A completion whose parts were in a cut-off region got its 503 after 7.8 s.

**Cause.** `IndexAccess` restarts the request's deadline, up to twice, when the shard answers that old bytes wait for repair. From reading the code: the wait for admission does not start the deadline either.

**Status.** Reproduced; no fix was tried. The restart lets a completion outlast the seal and the repair of an open extent with one silent holder, which `StorageNodeFailureIT` requires. Without the restart, that repair must end within the first deadline.

**Test.** `PartitionedUploadTest.refusesCommitOfUnconfirmedBytesWithinDeadline` is expected to fail. Late refusals after admission and of reads have no test.
