# A hung disk exhausted its node's direct memory

Found by an independent tester, a model that wrote none of the code.

**Symptom.** About 100 s after one home node's data disk froze, no upload succeeded in any region.

**Cause.** Deleting a replica ended the accounting of its pending appends, while the hung write kept
their buffers. A failed write kept them too.

**Fix.** The bytes count until the writer releases them. A write that fails or times out releases
all bytes that were not acknowledged.

**Test.** `MultipleDisksTest.boundsAndReleasesTheBuffersOfAHungDisk`.

**Without the fix.** If a deletion ends the accounting, the test finds 600 buffers held instead of at most
512; if a failed write keeps its bytes, 494 instead of 0.

**Cost.** None.
