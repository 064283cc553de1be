# A minority's report stopped the other regions

Found by an independent tester, a model that wrote none of the code.

## Symptom

Two of five home nodes lost the LAN and kept the WAN. Every request in another region got 503, and
its `status` showed the three healthy nodes as down.

## Cause

A remote hub kept its source and trusted its report, even if the source heard only a minority.

## Fix

While the source hears no majority, the hub probes its peers in every round, and switches to one
that hears more nodes.

## Test

`HealthTest.otherRegionsFollowTheMajorityOfASplitRegion`.

## Cost

Two probes per second from each remote hub to each node of such a region. The minority's report
still applies until the first probe is answered.
