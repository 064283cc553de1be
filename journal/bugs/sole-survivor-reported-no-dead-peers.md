# The last node of a region reported no dead peer

Found by an independent tester, a model that wrote none of the code.

## Symptom

With two of a region's three nodes dead, every upload hung for 50 s and failed, while
`/ready/uploads` answered 200. The dead nodes stayed `UNKNOWN`, so nothing was reported or repaired,
and the last copies barely drained.

## Cause

A node that hears no peer cannot tell their death from its own isolation, so `RegionTable` marked
nobody as down. The gateway counted local `UNKNOWN` nodes as live. Remote hubs left a source that
reported isolation and tried the dead nodes in turn, so the survivor's own health flapped.

## Fix

A remote hub keeps such a source and probes all its peers in every round. It switches to a peer that
hears others. After 3 s without any peer's answer it tells the source, which marks them as down for
as long as those confirmations arrive. Independently, a gateway that hears no peer counts only
`ALIVE` nodes, and writes to the next region.

## Test

`HealthTest.declaresThePeersOfASoleSurvivorDown`. `blamesNoPeerWhileOnlyOtherRegionsAreReachable`
covers the node that is cut off, and
`UploadTest.writesToNextRegionWhileNoPeerAnswers` its gateway.

## Without the fix

Without the confirmation, `declaresThePeersOfASoleSurvivorDown` fails; if the gateway trusts `UNKNOWN` nodes,
the upload in `UploadTest` takes 4 s instead of under 2 s, until [its
probes](cut-pair-stalled-a-small-region.md) fail.

## Cost

One heartbeat field, sent from feature version 3 on. These nodes are `DOWN` after about 7 s, not 3
s. A survivor that reaches no other region still reports them as `UNKNOWN`.
