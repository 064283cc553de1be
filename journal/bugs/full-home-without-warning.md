# A full home had no warning

Found by an independent tester, a model that wrote none of the code.

## Symptom

After one node was added to a full home, `status` stopped warning, while the drain stayed stopped
and uploads got `SlowDown`.

## Cause

`DiskWarnings` summed the free bytes of the region, but an extent needs room on three nodes.

## Fix

It also warns while full disks leave fewer than three active storage nodes with room. A node that is
being decommissioned does not count.

## Test

`FullRegionWarningTest`.

## Without the fix

With only the region's sum, `warnsUntilThreeNodesHaveRoom` finds no warning in two cases.

## Cost

None.
