# Failure detection through regional hubs

## Problem

Gateways need to know which nearby nodes run and how full they are, and shard leaders when to repair.
Two mistakes are costly. If home takes the nodes of a region that is cut off for dead, it starts
repairs that cannot succeed and may replace healthy voters. And traffic that grows with the square of
300 nodes competes with uploads.

## Options

The first three columns are arithmetic for 300 nodes in five regions and two rounds per second; only
the last was built.

| | All to all | All to the map's leader | Random gossip | Two hubs per region |
|---|---|---|---|---|
| Calls per second from a node | 598 | 2 | 2 to 6 | 4 |
| Calls per second at the busiest node | 598 | 600 | about 6 | about 120 |
| Rounds until a region knows | 1 | 2, plus a round trip home | about log(60) | 2 |
| Connections per node | 299 | 1 | up to 299 over time | 2 |
| A region that is cut off | needs a rule | knows nothing about itself | needs a rule | judges itself |

The hubs are the first two nodes of a region that answer, so they need no election. Only a node's own
region can declare it `DOWN`; without reports from that region it is `UNKNOWN`, which starts nothing.

Two details came from thinking through pauses and relays:

- **Silence is counted in rounds in which the observer heard from its region, not in seconds.** With
  timestamps, a node that wakes from a pause sees every other node as dead.
- **A hub relays only the remote reports that it fetched itself.** Two hubs that relay each other's
  reports, with rounds out of phase, would keep an old report young forever.

Heartbeats also carry the map version and the groups that a node leads, so map distribution and
leader balancing add no messages.

## Partial reports

The number of calls was constant, but each answer held the reports of all nodes, so a hub's bytes
grew with the square of the cluster. Among 180 simulated nodes, a node received 11.8 KB/s, against
3.2 KB/s among 48.

A hub now lists the nodes that are not healthy, and a rotating window of at most 16 others per region;
an omitted node is healthy. The 180 nodes then receive within 10% of what the 48 do
(`LargeRegionHealthTest`). Failures travel as fast as before. The disk usage of a healthy node is up to
one second old per 16 nodes, which suits gateways, because each append's answer carries it too. Hubs and
index nodes still get everything, and so does a node that disagrees with an omission or has another map.
A digest of the receiver's table was considered, and dropped because the window needs no state in the hub.

Each node still walks its region's table in memory every round.

## Measurements

- Simulation, 300 nodes in five regions: fewer than 4.5 calls per node and second, and no false alarm
  when both hubs of a five-node region fail at once (`HealthTest`).
- Local cluster of 15 nodes on a shared machine with a load average above 50: home showed a node in
  another region as `DOWN` 2.9, 2.9 and 3.3 s after `kill -9`. Uploads do not wait for that; they hedge.
- `benchmarks/rolling-restart.sh` on the same machine, 300 uploads per second while ten nodes restart
  in 139 s: none of the 36,219 uploads in the first 120 s failed, and the slowest took 473 ms at a round
  trip of 180 ms. The p99 of 312 ms says little, since it was 391 ms before the restart began.
