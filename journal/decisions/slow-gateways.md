# A slow gateway sends its clients away

## Problem

Replicas avoid a slow node, but its own clients could not. At full size a machine with stolen cores had half the network throughput of the others, and an idle
event loop, so the [detector of slow nodes](slow-nodes.md) did not mark it. In the first 35 s of that burst, the median gateway's nearby write took 50 to 70 ms, and
that of the nine slowest 200 to 600. At a third of the load the figures were 8 and 20 to 110.

## Design

A gateway's delay is its timer's lateness, plus the mean of what its small uploads wait for admission, the event loop and the nearby write. Heartbeats carry the median of three windows of 750 ms.
`GatewayWithdrawal` compares it with the peers', and `ConnectionRotation` closes connections.

| Question | Options | Choice |
|---|---|---|
| When is it slow? | The slow nodes' rule, the lowest own window against eight times the peers' highest, would have marked almost none in the figures above. | Four times the peers' median, and 25 ms, for three windows |
| Which peers count? | With all of them, the only gateway that clients know would withdraw in favour of idle ones. | Those with uploads, at least two, with a median below 150 ms |
| How many withdraw? | A coordinator would need a leader. A plain count lets all that become slow together pass it. | Every node ranks the same reports, and only the slowest fifth withdraws. |
| When does it return? | Without clients it cannot time its network. | After 15 s, doubled up to 4 minutes after each relapse; not while it still measures a delay; at once if the peers lose their room |
| Which connections close? | Closing after every response costs a client with one address a handshake per request, on a gateway that is already slow. | Those older than half of the withdrawal, from 1 to 10 s |

In the first version, a gateway that had returned early for lack of room forgot its relapses, and withdrew too often. The probation now counts from the end of the hold time.

## Result

`benchmarks/slow-gateway.sh`, 2,500 uploads/s of 8 KB on 12 cores and tmpfs, one run. One of five gateways is paused for 300 ms of every 600. The round trip is 180 ms, and no upload failed.

| Clients | p50 | p99 |
|---|---|---|
| A random gateway for each request, which ignores the withdrawal | 190 | 504 |
| An SDK's pool of connections to a name with five addresses | 189 | **200** |
| A balancer that picks the fewest open requests, without health checks | 189 | 411 |

Release 0.4.0 had a p99 of 516 and 430 with the first two kinds of client. At full size with pools, five of 48 gateways withdrew, six times in all and for 15 s each where they returned before the end.

The gateway withdrew once per fault, and was ready 2 to 5 s after it. Confining the node to a core with three busy processes did not slow it, and was dropped from the script.

## Not covered

A gateway that only serves reads, and one whose delay is below 25 ms. A pool returns to a recovered gateway only as it opens connections. The generator checks no readiness.
