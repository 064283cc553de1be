# Commits and lookups with long keys or metadata collapsed a slow link

**Found by** a model's measurement of uploads with 7 KB of metadata. A later measurement by a model showed the same for HeadObject, GetObject,
CopyObject and DeleteObject at their size limits.

**Symptom.** At three times the capacity of a link, goodput was 0 to 20%. Most requests timed out, also 5 s after the end of the load.

**Cause.** These calls are of the class `CONTROL`, which was never paced. Their bytes waited in hundreds of sockets, where nothing can drop them,
and arrived after their deadline. Hedges multiplied them.

**Fix.** A client's index call is *sheddable*. Its messages above 600 bytes take turns at the link's pacer, ahead of all transfers, and are dropped
after a quarter of their timeout. The client then gets `SlowDown`. [The decision](../decisions/limits-of-links-and-shards.md) has the design, the failed attempts and the measurements.

The same work found two smaller faults.

- The last write of a paced frame could begin the next frame of its connection out of turn. That frame could no longer be dropped, and arrived too late.
- A call that had been hedged once was never refused, even if a send queue dropped both attempts. It ended with `ServiceUnavailable`.

**Cost.** Each node probes each link once a second while it is idle. A call with such a message takes one lock more.

**Tests.** `OverloadedLinkTest.shedsOnlyTheControlCallsThatAllowIt`, `CallPacingTest`, `LinkCoordinatorTest` and `ShardCallOverloadTest`.

**Caused by the fix.** Frames that were queued within 20 ms of each other no longer took turns, so a burst of large listings shared the link and could all time out.
`PacedTrafficTest` showed it. That tolerance now applies only to frames that take at most four writes.
