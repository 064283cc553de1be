# Withdrawals failed unrelated requests

Found by an independent tester, a model that wrote none of the code.

## Symptom

Eight revocations of unused keys per second failed every request in the other regions. Policy
changes of another bucket did the same.

## Cause

Each withdrawal raised one minimum map version for all requests, faster than a remote gateway could
fetch the map and repeat its request.

## Fix

The map lists the principal, a key or a bucket's policy, of each of the last 256 withdrawals, and
shards log that list with the minimum. Each request names its principal. A shard accepts an older
map if the list reaches back to it and has no later entry for that principal. Fencing a region and a
forced resume still apply to all. The later lookups of a running download pass the minimum.

## Test

`CommitProtocolTest.refusesAnOlderMapOnlyForTheWithdrawnPrincipal`,
`RevocationTest.sparesOtherPrincipalsUntilARegionIsFenced` and
`refusesAMapFromBeforeAnEvictedWithdrawal`.

## Without the fix

If every withdrawal affects every principal, the first two tests fail because unrelated principals are
refused.

## Cost

From feature version 3 on: 10 bytes and one hash per index request, up to 5 KB in the map, and one
row per shard, which only requests with an older map read.
