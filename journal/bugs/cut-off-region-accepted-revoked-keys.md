# A cut-off region accepted revoked keys

Found by an independent tester, a model that wrote none of the code.

## Symptom

After `key revoke` had succeeded, the key still got 200 there for PutBucketAcl and for a listing
with `max-keys=0`. The repetition of a monitoring key's failed revocation said "does not exist"
while nodes accepted the key.

## Cause

Neither request reached a shard, which is what refuses an old map. A repeated revocation no longer
knew the key's kind, and checked only the shards.

## Fix

Both requests ask a shard. The map keeps the id and kind of the last 256 revoked admin and
monitoring keys, and a repetition waits for the same nodes as the first attempt.

## Test

`AuthorizationTest.asksAShardEvenForRequestsWithoutEffect`,
`RevocationTest.failsARepeatedRevocationWhileANodeCouldAcceptTheKey`.

## Without the fix

Without the calls to a shard and the record of revoked keys, the first test gets 200 instead of 403, and the
second `NOT_FOUND` instead of `UNAVAILABLE`.

## Cost

Both requests take a round trip home. One field in the map, from feature version 3 on.
