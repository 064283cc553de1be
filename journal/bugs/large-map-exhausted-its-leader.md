# A large map exhausted its leader's memory

Found by an independent tester, a model that wrote none of the code.

## Symptom

With a 3 MB map, one revocation under light load exhausted the direct memory of the map's leader,
and failed 466 of 24,000 requests.

## Cause

A gateway with a stale map sent a refresh every 20 ms, and each response carried the whole map.
Gossip and hedges added more copies, and repeated transfers that had only timed out.

## Fix

Above 16 KiB the leader answers with the version alone. `MapTransfers` fetches one copy at a time
for refreshes, gossip and surveys together, with a timeout that grows with the map. A request that
carries a map is hedged later.

## Test

`LargeMapTest.transfersOneCopyForManyRefreshes`.

## Without the fix

If every response carries the map, the test counts 10 copies instead of 1.

## Cost

Three RPC fields, from feature version 3 on. A refresh that finds a newer large map takes a second
round trip.
