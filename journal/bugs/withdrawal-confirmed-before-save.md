# A withdrawal was confirmed before the map was saved

Found in a review of the code by a model that wrote none of it.

## Symptom

A node could confirm a revocation, restart with its older file, and accept the key again while cut
off.

## Cause

Nodes confirmed the version in memory. The save ran in the background, and a failed one was not
repeated.

## Fix

Nodes confirm the version on disk, and repeat a missing save every 3 s.

## Test

`RevocationTest.failsARevocationUntilEveryIndexNodeHasSavedIt`.

## Cost

One heartbeat field, from feature version 3 on. The revocation of an admin or monitoring key fails,
and names the node, while a node that must confirm it cannot write.
