# Name lookups blocked the event loops

Found by an independent tester, a model that wrote none of the code.

## Symptom

When a lost region's DNS names timed out, the healthy home stalled: `status` got no answer, and
uploads waited up to 12 s.

## Cause

Netty's default resolver calls the system's on the event loop, at every attempt to connect.

## Fix

`HostResolvers` looks names up on other threads, one per host at most. An attempt to connect waits 2
s for the result.

## Test

`RpcNodeTest.callsOtherNodesWhileANameLookupBlocks`.

## Without the fix

With Netty's default resolver, the test's call does not end within a minute.

## Cost

One thread for each name that is being resolved.
