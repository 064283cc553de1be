# The peak on separate machines, with 0.4.0 beside it

## Questions that one machine cannot answer

1. At 60,000 uploads/s and 25 Gbps, why does a gateway refuse while half of the cores are idle, and which wait makes the tail?
2. What do the changes to admission, placement, the index and the data path gain against 0.4.0 on the *same* machines?
3. Does any upload fail when a nearby node and a leader are killed, and one gateway runs at half its speed?

A smaller cluster cannot answer them: the tail comes from the few slowest of many machines, and from their network at this rate.

## Method

The machines, link and phases are those of [0.4.0's tables](where-the-time-goes.md): 5 index nodes, 48 nearby nodes, 22 home storage nodes, real disks, production's
defaults, and 180 ms at 10 Gbps. Each series has its own set of shared virtual machines, so **only runs of one series can be compared.** "+N" is ms over 180.

The limit of an upload is the sum of its bare echoes under the run's own load (the client's hop, the replicas' hop, the link's excess and the index's hop) and of two syncs.
For the p99 it is the sum of their p99s, which is only a scale, since percentiles do not add.

## First series: before any change

Release 0.4.0 and then `1e05038f`, which has this release's first bug fixes, ran once each, with 16 load machines. The figures are `1e05038f`'s, with 0.4.0's in brackets.

| Phase | Took | Limit | Half; 90%; last machine | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| Uploads at 60,000/s and 25 Gbps | **13.9% failed** (11.6%), nearly all with `SlowDown`. Typical +333 (+348). | None refused; +49 | p99 of the nearby write: 1.9; 2.9; 3.6 s | Node 19% (7% in the kernel), tunnels and other processes 19%, stolen 19%, idle 43%. Waiting, means: the nearby write 220 ms, of which the disks 32; the link +30; the index 48. | No tail of machines: nearly all were at their network's ceiling, and from the 40th second the disks stalled. |
| 20,000/s and 8.3 Gbps | Typical +36 (+38); slowest 1% +184 (+240); none failed | +18 (of 0.4.0's run) | | The nearby write 12 ms; the link +9; the index 14 | |
| 60,000/s of 1 KB | 2.0% refused (0.2%). Typical +87 (+53). | +19 (of 0.4.0's run) | | The index 32 to 111 ms | One leader's thread was saturated. |
| Drain | Not finished after 150 s (165 s), at 8.1 Gbps (7.4) | 10 Gbps | | Node 3%, idle 78% | Not examined; the home's machines had echoes of 138 ms at the p99. |

The nodes took 94 cores (95) for 52,000 uploads/s. So the bug fixes cost nothing that these runs can show. These machines were worse than those of 0.4.0's second table, and showed four ceilings:

| Ceiling | Measurement | Consequence |
|---|---|---|
| **A machine's network** | One thread carries all of its traffic: about 2.1 Gbps in and 1.6 out on a good machine, and 1.0 and 0.9 on those that lose three or four cores to their hosts. The region received 82 Gbps, and sent 2.5 bytes of replicas per accepted byte, with 3,500 hedges per second. | The earlier conclusion, that idle cores mean a mere wait, was incomplete. The cores are idle because the network is full. |
| **The hosts' disks** | In both runs they took 10.3 GB/s for about 40 s, and then stalled down to 7.7. The mean sync of a replica rose from 4 to 75–110 ms. | Three copies need 9.4 GB/s, so no admission rule can carry this burst. |
| **A leader's `shard` thread** | About 48 µs per commit, or 0.7 cores at 15,000/s. On a machine that lost two or three cores, its queue and apply took 50 to 140 ms each for seconds, against 3 ms on the other leaders. | The index refuses at 60,000/s on such machines. |
| **The load machines** | Two of the 16 could not send their 1.6 Gbps. Their echoes took 300 to 380 ms at the median, and their uploads 3 and 11 s. | An instrument's fault. Later series use 32 machines of half the size. |

## Second series: coded batches, the shorter commit path, and tolerated delays

These machines lost only a twentieth of their cores. Each build ran once, 0.4.0 between the other two. The generator [balanced like an SDK's pool](slow-gateways.md).
The burst lasted 90 s, of which the first 15 are not in the latencies.

| At 60,000/s and 25 Gbps | With those changes | The same, without the journal | 0.4.0 |
|---|---|---|---|
| Typical upload; slowest 1% | +54; +297 | +58; +173 | +84; +538 |
| The limit by that run's echoes | +23; +162 | +24; +126 | +37; +239 |
| Refused, all within 8 s of the step from 20,000/s | 6,430 | 0 | 13,048 |
| Mean waits: the nearby write; the link; the index | 24; +12; 22 | 27; +12; 16 | 54; +16; 27 |
| Gbps into the nearby machines; their echo's p50 and p99 | 58; 7, 32 | 59; 8, 32 | 82; 14, 96 |
| Hedges per second; GB/s to the disks | 90; 9.1 | 160; 5.9 | 2,100; 10.5 |
| Cores: nearby + index + home storage | 76 + 16 + 11 | 84 + 16 + 11 | 80 + 15 + 10 |
| At 20,000/s: typical upload; mean nearby write | +29; 13 | +28; 13 | +24; 8 |

Coding took the machines off their ceiling, and that moved the tail to the index. Two causes showed:

- **All shards compact at once,** since keys are hashed evenly. In every run, RocksDB's compactions took 2.0 to 2.7 cores of each index node for about 8 s. The shards' threads then waited
  for a core as long as they ran, and an apply took 50 to 100 ms instead of 2. That tenth of the run is the p99. The difference between the first two columns is this episode's, not the journal's.
- **A step saturates a leader.** New generator processes sent 46,000 uploads in their first second and 82,000 in the next. One leader's thread, which carries about 18,000 commits/s, fell behind for 3 s, and the gateways refused its keys.
