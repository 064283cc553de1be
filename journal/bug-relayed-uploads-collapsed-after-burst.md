# Relayed uploads collapsed after a burst (open)

Found by an independent tester, a model that wrote none of the code. After 60 s at 2.5 times the link's rate, 7 of 112 uploads at half of its rate succeeded with `ship_home_first`, and none with two live nearby nodes.

**Cause,** from reading the code. Admission ignores the link's queue. `ChunkWriter` hedges a relayed chunk after 3 s or more and repeats it after 30 s, while the earlier copies stay queued on the connection.

**Status.** Reproduced; no fix was tried. A fix needs a window of relayed bytes per region, with a cancellable queue before it whose delay causes `SlowDown`.

**Test.** `RelayOverloadTest` is expected to fail.
