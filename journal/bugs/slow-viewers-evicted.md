# Slow viewers were closed when the response buffers were scarce

Found by a rerun of a script by an independent tester, a model that wrote none of the code.

**Symptom.** A node of `homeward dev` closed 440 of 3,000 downloads that each read 40 KB/s.

**Cause.** Above five eighths of `s3.max_buffered_bytes`, two seconds without progress in Netty's buffer counted as a stall. That buffer moves only once per 128 KiB. The [halved limits](two-roles-exceeded-direct-memory.md) of a node with both roles brought the threshold down to 2,560 viewers.

**Fix.** Eviction needs 15 s in which the kernel has delivered nothing either. Above half of the budget a viewer holds 8 KiB instead of 16, so the same memory admits twice as many. At three quarters, new downloads get `SlowDown`. The script's 3,000 downloads all succeed.

A larger share for responses was rejected, because it would have come from uploads or storage.

**Test.** `OverloadTest.keepsSlowViewersAndRefusesNewOnesWhenTheirPiecesFillTheBuffers`.

**Cost.** A burst of stalled viewers that fills the budget blocks new large downloads for 16 s instead of 2. A client whose receive window stays closed for 15 s cannot be told from a stalled one.
