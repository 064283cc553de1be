# Several standbys collapsed on a slow link

Found by an independent test, by a model that wrote none of the code.

**Symptom.** With ten standbys on 20 Mbps, the rows never caught up after a partition. With eight, the copy of bytes fell to 1 to 3% of the link after a
minute, and all nodes of the primary then exited with `OutOfMemoryError`. No client sent anything.

**Cause.** Each pair of bucket and shard had its own window: one page of 512 KiB for rows, and at least 16 MiB for bytes. Together
they took longer than their timeouts, of 3.5 s and 55 s, and the repetitions queued behind the
[expired frames](expired-frames-exhausted-direct-memory.md).

**Fix.** A node has one `SharedWindow` per link for rows and one for bytes, in which the buckets and shards take turns. It settles at
what the link delivers in 1 s and 2 s. A page of rows is at most half of the window. A background stream has no timeout of its own.
A node's copiers also divide one allowance of queued rows and of polls, and a home's standbys one of calls for checkpoints.
So do the checks by the map's leader, which `ManyStandbysSimulationTest` saw only once another change had moved that leader.

**Test.** `ManyStandbysSimulationTest` and `SharedWindowTest`.

**Cost.** A window starts small and doubles with each round trip. With over 40 copiers on a gateway, each polls less often than every
200 ms: every 1.6 s with 100 standbys, 16 shards and five gateways. Such a standby logs a checkpoint every 2 s, so `rows_complete_until` is
that much older. Two large objects can fill a gateway's window, and then delay the
bytes of its other buckets.
