# A gateway's event loops disagreed on whether the index was full

Found by CI, once: in `FullHomeIT` a gateway refused an empty upload, and then accepted a CreateMultipartUpload.

**Cause.** Each event loop copied the verdict of `IndexSpace` on its own timer, every 500 ms. The second request
reached another loop, whose copy was older. A probe that filled and freed the disks 30 times, and sent the two
requests at the first refusal, saw the second one accepted 8 times.

**Fix.** Each upload asks the node's health board, which all loops share. While no node of the home is full,
that is one lookup per node. The probe then saw no such disagreement in 30 cycles.

**Tests.** `BackpressureTest.refusesUploadsOnceASecondVoterIsFullOrDown` lets no time pass after the news. Without
the fix, the upload was admitted. `FullHomeIT` also requires now that the first refusal names the index disks:
full extent disks answer `SlowDown` too, but not to CreateMultipartUpload, and were reported first in one of
those 30 cycles.
