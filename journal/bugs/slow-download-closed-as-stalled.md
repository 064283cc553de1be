# A slow download was closed as stalled

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A viewer that read 1,500 bytes per second lost its connection after `s3.stall_timeout`.

**Cause.** Progress was measured in Netty's buffer, which moves only after about 128 KiB have left
the socket.

**Fix.** Before it closes a download, the gateway asks the kernel whether the socket has sent data
and received an acknowledgement within the timeout. Eviction under scarce response buffers
was [fixed later](slow-viewers-evicted.md).

**Test.** `ConnectionTest.keepsDownloadThatProgressesOnlyInsideTheSocket`.

**Cost.** One system call per second for each such viewer.
