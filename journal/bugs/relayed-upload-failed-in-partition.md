# A relayed upload failed in a short partition

Found by an independent tester, a model that wrote none of the code. With `ship_home_first`, large PUTs got `SlowDown` in a partition of 50 s, and a PUT of 30 MiB at 300 KB/s got a 503 in one of 10 s. Their sessions survived both.

**Cause.** The link's queue gave a chunk 40 s, and took a partition for overload. An upload within its last 32 MiB counted as possibly complete, and so due for its refusal, even while the gateway was waiting for its client's next bytes.

**Fix.** The queue's timeout restarts while home is silent. An upload counts as possibly complete only once it has ended, or the gateway has stopped reading it.

**Test.** `RelayInPartitionTest`.

**Limits.** A relayed upload has no nearby storage to advance on, so its client's timeout ends it in a longer partition. Once it pauses within its last 32 MiB it is refused, because socket buffers may hide its last byte.
