# Incomplete request heads ended a node

Found by an independent tester, a model that wrote none of the code.

**Symptom.** 1,500 connections without credentials each sent 5,400 headers of three bytes, and no
empty line. The node ran out of heap.

**Cause.** Only the bytes of a head were limited, a header costs about 160 bytes of heap, and no
budget counted heads. The same held for query parameters, pipelined requests, queued one-byte
chunks, and the read buffer behind an incomplete line.

**Fix.** A request may have 1,100 headers. `MeteredRequestDecoder` estimates all of the above, and
what a connection holds beyond 8 KiB counts against an eighth of the heap. When that is full,
`EvictingBudget` closes the oldest connection of the size class that holds most, with `SlowDown` if
no request runs on it. Connections are limited to one per 20 KiB of heap, which bounds the uncounted
part.

The buffers of incomplete TLS records are bounded only by the connection limit.

**Test.** `ClientMemoryTest.refusesTooManyHeaders` and `evictsOldestIncompleteHead`.

**Without the fix.** Without the header limit and the reservation, the first test's request is not refused for
its headers, and the second finds no bytes counted.

**Cost.** A gateway with less than 2 GB of heap accepts fewer than 100,000 connections.
