# Relayed uploads collapsed after a burst

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After 60 s at 2.5 times the link's rate, 7 of 112 uploads at half of its rate succeeded with `ship_home_first`, and none with two live nearby nodes.

**Causes.** Admission ignored the link. `ChunkWriter` hedged a relayed chunk after 3 s or more and repeated it after 30 s, while the earlier copies stayed queued on the connection. A connection was also closed after 6 s of silence, though its ping was only waiting behind a large chunk.

**Fix.** Relayed chunks wait in a `LinkQueue` that a node's event loops share, before they get a range of an extent. A backlogged flow's uploads get `SlowDown`; [overload](../../docs/overload.md#links-between-regions) has the rules. On a congested link a chunk is hedged only if one of its nodes is down. A connection with a large request to another region may be silent for 20 s.

**Result.** On a local cluster, the burst was acknowledged at about 40 Mbps on a 40 Mbps link, and the excess got `SlowDown`. Of the 112 uploads that followed at once, 111 succeeded with `ship_home_first`, and all with two live nearby nodes.

**Cost.** A gateway starts with 8 MiB in flight per region, and doubles that every round trip. On a congested link, a stalled relay is left when it is reported down or its call fails, and not after 3 s.

**Tests.** `RelayOverloadTest`, and `LinkSimulatorTest.keepsAConnectionWhoseRequestTakesEightSeconds`.

**Without the fix.** With unconditional hedges and a `LinkQueue` that neither queues nor refuses, 0 of 20
uploads succeed after the burst in `RelayOverloadTest`.
