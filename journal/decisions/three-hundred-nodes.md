# Three hundred storage nodes

## Problem

With 300 storage nodes in five regions, nothing central should be near its limit, many nodes should
repair a lost one, and the upload p99 should stay within 50 ms of the round trip during a repair and a
rolling restart. Only the heartbeats had been simulated at that size.

## Method

37 virtual machines on shared hosts, of 4 cores except for the load's: 5 index nodes, 4 uploading
gateways, 15 machines of home storage nodes and 12 of nearby ones. The four nearby regions are 180 ms
from home and next to each other, without a bandwidth cap. "Small" JVMs have one event loop, the serial
collector and only the C1 compiler. The load is 1,200 uploads/s of mean 52 KB. Extents are cut at 4 MiB,
so the catalog handles 15 a second, as it would at 15 Gbps with full extents.

```sh
SETTINGS='{gateway: {max_extent_bytes: 4MiB}}' benchmarks/machines.sh prepare hosts.txt bundle
WARM_UP_SECONDS=15 PHASE_COMMAND="bundle/node-faults.sh restart 3 12; bundle/node-faults.sh kill 4 100 290" \
  bundle/machines.sh run "$LINE_INDEX" /var/tmp "results/$LINE_INDEX" \
  "1200 "{70,40,135,28,30}" --read-fraction 0.02 --threads 1" "0 30"
```

The rolling restart covers a sample of 12 nodes: all 5 index nodes, 2 home storage nodes, and 5 nearby
ones, of which 2 are also gateways without load. Then one home and one nearby storage node are killed. The
nearby node's repair falls into the fourth phase, and the home node's into the fifth. A cluster of 39 storage
nodes on the same machines is the control. "Echo" is the p99 of a UDP echo from each gateway to nearby
storage machines.

## First run: 240 home and 60 nearby nodes, all small

No upload failed and no answer was wrong. Latencies are the excess over 180 ms for PUTs up to 1 MB.

| Phase | p50 | p99 | Echo |
|---|---|---|---|
| Control, steady | 17 | 42 | 7 to 12 |
| Steady | 21 | 73 | 7 to 26 |
| Rolling restart | 21 | 81 | 11 to 29 |
| Nearby node lost | 17 | 51 | 5 to 16 |
| Home node repaired | 18 | 61 | 6 to 19 |

The tail was the nearby write. Each region lay on three machines, so every extent needed all three, and no
hedge could avoid a stalled one.

## What the run and the code showed

| Finding | Change | Its own gain |
|---|---|---|
| 22 of 239 nodes ran all 211 repairs. A shard hinted four workers per tick, and each takes up to 64 small tasks. | Each repair is announced to another worker, until all know. | 164 nodes shared 183 repairs, and 111 shared 178 |
| A hub's heartbeat bytes grew with the square of the cluster. | [Partial reports](failure-detection.md#partial-reports) | A node's bytes at 180 nodes: from 3.7 times those at 48 to below 1.1, simulated |
| Inventory pages, status calls, rebalancing and the scan of a lost node read up to 1,024 extent rows on the shard's loop. A year has 86 million, which no cache holds. | Those reads run on the read threads, or are prefetched there. | 68 uncached reads on the loop during a simulated repair fall below 10. Not timed, since no run has so many extents. |
| Every event loop of a storage-only node polled the shard leaders and kept connections to all index nodes. | Only the control and copy loops do. | 2 routers instead of 17 on 32 cores. Not measured, since the small nodes have one loop. |

## Two more runs: 285 small home nodes, and 24 nearby ones with production's options

These have the changes above and those to the upload path, and each nearby region lies on six machines, so
the latencies do not show the gain of any one change. No upload failed and no answer was wrong.

| Phase | p50 | p99 | Worst echo, nearby | Echo between index nodes | Within 50 ms |
|---|---|---|---|---|---|
| Control, steady | 14 | 40 | 12 | 13 | |
| Steady; in the second run from 15 s after the start | 14, 16 | 79, 65 | 27, 16 | 5, 30 | |
| Rolling restart | 17, 19 | 82, 102 | 24, 22 | 16, 29 | **missed** |
| Nearby node lost | 14, 27 | 40, 86 | 14, 32 | 5, 11 | once |
| Home node repaired | 16, 14 | 44, 41 | 11, 19 | 12, 7 | met |

In the first of them, one region's machines made the tail. The other three had 24 to 32 ms when steady, and 49
to 56 ms during the restart. So the restart itself adds about 25 ms to the p99. Its slowest uploads took
about 1 s in every region, against 0.47 s in the first run. Leadership transfers, cold JVMs and the command's
own JVM on the restarting machine were not separated.

| Cost | 39 storage nodes | 309 |
|---|---|---|
| Busiest index node under load, of 4 cores | 0.66 | 0.80 during the repair |
| Five index nodes, under load; idle | 2.68; 0.49 cores | 2.62; 0.74 |
| An idle home storage node | 0.009 cores | 0.010 |
| All home storage nodes under load, above idle | 1.4 cores | 4.5 |
| Most sockets on an index node; a home storage node; a nearby one | 266; 224; 182 | 1,359; 470; 958 |

The partial reports showed no gain in CPU: the idle index nodes had used 0.75 cores with 240 home nodes.

## Open

- The copy home costs three times the CPU on 285 nodes. Each of them runs its code a nineteenth as often, so
  it was still compiling and opening connections. How much remains in a long run is not known.
- Sockets grow with the cluster. Extents are placed on random nodes, which is what spreads a repair, and
  connections for copies and reads are never closed.
- The lost node held about 100 MB. Repair has no rate limit, and its effect on uploads over hours is not known.
