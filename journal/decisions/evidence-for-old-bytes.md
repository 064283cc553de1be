# Evidence for old bytes, and reports of loss

## The problem

Release 0.1.0 checked old bytes against node health, and counted every node that was not `DOWN`. A
completion that got a 503 with three destroyed nodes got a 200 once the regions were partitioned,
because the nodes became `UNKNOWN`. `OldBytesSimulationTest` failed 21 of its 24 cases on that code.

## What counts as evidence

| Option | Result |
|---|---|
| Count only `ALIVE` nodes | Not built. Health lags by 3 to 5 s, and a node that restarts with an empty disk is `ALIVE`. The simulation's `CRASH` and `WIPE` cases complete inside those windows. |
| Cache inspections per boot id | Not built. It closes the empty disk, but not the lag. |
| The extent's shard inspects the replicas during the request | Right in all cases, but a second round trip for every upload that takes more than 3 s, which is most uploads from phones. |
| **The gateway inspects its region's replicas, and the shard only the rest** | A put that stalls for 10 s commits in under 250 ms at a round trip of 180 ms (virtual time). |

A completion at first paid the second round trip while parts were pending, because its gateway did not
know their extents. [One gateway per upload](operation-round-trips.md) now does.

A replica that does not answer is replaced at once. Otherwise the stricter check would have failed
every commit in the 3 to 5 s before its node is reported down, and forever in a three-node region
that lost two: its last node cannot tell their failure from its own isolation.

## When a part is lost

Only on proof: its nodes are removed, or they answer without the bytes. A timeout was rejected,
because SDKs abort an upload on `InvalidPart`, and a restart may cost time but never an answer. The
part's row stays, and ListParts filters it, so no new command was needed, and a part whose disk
returns is listed again.

## When an extent is lost

The existing `lost` mark ends an extent's tasks for good, which is wrong for a node that was started
without its volume. So `unreadable` is a second mark that a successful repair clears.

Damage reports alone do not set it, since three replicas with different bad blocks hold every byte.
It is set when a repair has failed as well. The test of that case then failed anyway: repair read
512 KiB at a time, and one bad block failed the whole read, so such an extent was never repaired.
Background reads now bisect down to single blocks. A removed node also made every such repair end as
"unreachable", so tasks no longer name removed nodes as sources.
