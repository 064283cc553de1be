# A removed node blocked admin commands

Found by an independent tester, a model that wrote none of the code.

## Symptom

While the decommissioned first node of `cluster.json` still ran, `status`, `fsck` and `lost-keys`
failed.

## Cause

`AdminClient` used the first node that answered `/live`, and never tried another after a 503.

## Fix

Its probe is `/live?member=true`, which a removed node answers with 410. A node that cannot confirm
the key, as in a partition, says so in its 503. The request has not run then, and the client tries
up to two other nodes.

## Test

`AdminClientTest`.

## Without the fix

If the client accepts a removed node's probe, `skipsARemovedNode` gets that node's 503, and with one attempt
so does `asksAnotherNodeIfTheKeyIsUnconfirmed`.

## Cost

One field in error responses. While the map has no leader, a change fails after three attempts of 4
s instead of one.
