# The limits of two roles exceeded the direct memory

Found by a model in the code, during the work on the [read-ahead budget](read-ahead-exhausted-direct-memory.md). No node was seen to exit from it.

**Cause.** Each role sized its limits as if it were alone: seven eighths of the direct memory for a gateway, and up to eleven sixteenths for storage. Each source region also had a copy window of its own.

**Fix.** `DirectMemoryLimit` holds all shares. On a node with both roles they add up to seven eighths. Read-ahead and unwritten cache entries keep their shares, because those decide round trips and link traffic without overload. The others are halved. The regions with running copies share one window limit.

The last eighth is for what has no share, such as a relay's 32 MiB and the send buffers of connections between nodes.

**Test.** `DirectMemoryLimitTest` checks the sums. No test drives a real node to all limits at once.

**Cost.** A node with both roles answers `SlowDown` at half as many buffered bytes: by default 512 MiB each for requests, responses and upload bodies. Its storage limits are lower only below 4 GiB of direct memory. The lower limit also [closed slow downloads](slow-viewers-evicted.md), which is fixed.
