# Unknown keys blocked the admin port

Found by an independent tester, a model that wrote none of the code.

## Symptom

In a cut-off region, 100 clients with an unknown key made all 40 scrapes of a monitoring key fail
with 503.

## Cause

Each such request held one of the server's 64 permits for the 4 s in which it tried to refresh the
map. So did a change with a known key and a wrong secret.

## Fix

At most 16 requests with unknown keys wait, and the others get 503 at once. A known key's secret is
checked before any refresh.

## Test

`AdminAuthenticatorTest`.

## Without the fix

Without the limit and with the refresh first, both cases time out instead of being refused at once.

## Cost

During such a flood, a new key gets 503 on a node until the map reaches it.
