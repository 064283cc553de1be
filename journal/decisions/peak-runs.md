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

## Third series: `db283144` against 0.4.0

The builds alternated on one set of machines, which lost a tenth of their cores. Both had the new generator, which now warms itself up. `db283144` adds
one compaction at a time, the wait for a shard's backlog, and coding only from 32 MiB/s per node. With `even`, clients cannot leave a gateway.

| At 60,000/s and 25 Gbps, in the order run | Refused, of 4.5 million; in the 15 s before | Typical; its limit | Slowest 1%; its limit | Means: nearby write; link; index | Cores |
|---|---|---|---|---|---|
| New, `pool` | **0; 0** | **+41;** +19 | **+139;** +250 | 21; +7; 10 | 96 |
| 0.4.0, `pool` | 4.0%; 42,000 | +130; +40 | Refused; +876 | 104; +31; 71 | 101 |
| New, `even` | 0.9%; 12,000 | +44; +20 | +3,617; +662 | 39; +13; 11 | 98 |
| 0.4.0, `even` | 2.4%; 38,000 | +62; +33 | Refused; +895 | 62; +14; 14 | 103 |
| 0.4.0, `pool` | 0.6%; 0 | +66; +38 | +986; +431 | 55; +13; 14 | 103 |
| New, `pool` | **0; 0** | +45; +20 | +625; +205 | 25; +11; 21 | 98 |

No answer was wrong. The last run's tail contains a [needless hand-over](#faults-in-the-burst), and the copy of a bundle to all machines overlapped its first phases.
At 20,000/s a typical upload took +19 to +20 against +20 to +33, and at 60,000/s of 1 KB +20 to +22 against +24 to +41. The link carried 9.5 Gbps of payload or more in the `pool` bursts of the new build.
The drain after the burst was not run in this series.

### Where the time goes in the first of these runs

| Phase | Took | Limit | Half; 90%; last machine | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| One upload in the burst | Typical +41; slowest 1% +139 | +19; +250 | p99 of the nearby write: 59; 135; 222 ms | Node 19% (6% in the kernel), other processes 21%, stolen 9%, idle 51%. Disks 43% busy at 187 MB/s; 1.3 Gbps in and 1.0 out. Waiting: the nearby write 21 ms, with an echo of 5 and a sync of 1; the link +7; the index 10, with an echo of 3. | The last lost 4.9 cores to its host. It had withdrawn, and took 33 uploads/s instead of 1,250. |

### Faults in the burst

One gateway ran at half its speed. After 15 s a nearby node was killed, and 18 s later an index leader.

With `db283144`, only the killed node's 345 open requests failed until the leader died. **Then 8.1% of the run's uploads were refused,** until its end. The election's winner led two shards,
and gave one to the idle node. The election's backlog then marked it as slow, by the new rule for a saturated leader thread, so it gave its other shard to the same node.
That node saturated, and kept both, since a slowness that follows the leadership is taken for the load's. In two runs without a fault, the rule also fired against peers with a delay of 0.
It had only been tested in virtual time, and is **undone**; it is commit 63801252.

Without it, the same run refused **1.8%,** and 3 more uploads got another 503. The election itself refused nothing: its winner carried both shards, and commits were back at +20 within 3 s.
The refusals began after the balancer, 4 s later, moved one shard to the idle node. That node had never led, so its code was probably cold, and it fell behind again and again until the run's end.
**So the target of no failure is missed, by a transfer that was not needed yet.** The next attempt should leave the shards where they are while their leader keeps up, or warm the successor.
The same kind of transfer lies in the runs at 30,000/s below. Release 0.4.0 was not run with these faults on these machines.

## One quiet machine

`upload-cost.sh` on tmpfs, with the new tools for both builds, alternating. Each load had 10 s of warm-up and 10 s of measurement, in this order, after 20 s of small uploads. None failed.

| Load | 0.4.0: p50; p99; CPU in ms | `db283144` | Target |
|---|---|---|---|
| 20 KB, 3,000/s | +8; +19, +16, +17; 2.40, 2.36, 2.24 | +5; **+11.6, +12.3, +13.4;** 2.32, 2.33, 2.25 | +12 |
| 20 KB, 10,000/s | +9 to +11; +62, +66, +75; 1.54, 1.40, 1.48 | +7 to +8; +67, +66, +58; 1.26, 1.29, 1.35 | +13; 0.9 |
| 1 KB, 30,000/s | +12 to +15; +84, +99, +83; 0.62 to 0.65 | +10 to +13; **+257, +309, +253;** 0.64 to 0.67 | +50 |
| 750 KB, 250/s | +11 to +14; +28, +18, +24; 28.7, 22.5, 23.3 | +10; +22, +23, +20; 22.0, 21.0, 21.8 | 12 ms |

At 10,000/s the generator was late in every run, by 12 ms at the p99 with the new build and 14 to 23 with the old one, and mostly also at 30,000/s.
At 10,000/s the new build's queue, replication and apply each stayed within 5 ms at the p99, while the whole commit exceeded +20; what else it waits for is not known. [A warmer run](leader-thread.md) had +17.

**At 30,000/s the p99 got worse.** Every measurement of both builds contains one change of leader, since ten seconds of warm-up do not finish the spreading of the leaders. For the new build the counters show a planned
transfer and no election. Why it costs three times as much there was not found. The undone rule was still in that build. A run whose leaders had settled had +21.

### The same loads with a settled generator

A second series, of `c6e0359a` with 25 s of warm-up and no change of leader, had a p99 of +68 to +115 at 30,000/s (0.4.0: +107 to +135), and +55 to +84 at 10,000/s (+67 to +111).
So the transfer explained the regression, but not the level. The servers' waits stayed within 7 ms, and the generator was late.

Each measurement started a new generator and dropped only its first 4 s. A third series listed the longest upload of each second. **In all twelve such measurements, of both builds, the worst second was the
generator's twelfth or thirteenth,** at +108 to +279. Most other seconds stayed below +60. That is when the generator closes the surplus connections of its first second, which have been idle for 10 s. That the closing
causes the stall was not tested separately. The first guess, that it was still opening connections, was wrong. The scripts now drop 15 s. Each run measured both ways on one cluster, the short way first:

| p99, in the order run | 0.4.0, from second 4 | `c6e0359a`, from second 4 | 0.4.0, from second 15 | `c6e0359a`, from second 15 |
|---|---|---|---|---|
| 20 KB, 10,000/s | +173, +86, +48 | +69, +67, +75 | +34, +20, +17 | +17, **+69,** +16 |
| 1 KB, 30,000/s | +90, +75, +59 | +82, +83, +57 | +23, +19, +20 | +21, +17, +18 |

The host stole up to 2.7 cores in the first run of 0.4.0, and below 0.2 otherwise. Nothing failed, and no measurement contains an election. From second 15, the p50 is +6 against +9 to +12 at 10,000/s,
with 1.2 to 1.3 ms of CPU against 1.2 to 1.5. At 30,000/s it is +8 to +10 against +9 to +11, with 0.6 ms for both. **So the target at 30,000/s is met, and 0.4.0 had met it too.**

The +16 at 10,000/s is a sum of short waits, each at its p99: the nearby write up to 7 to 10 ms beside the index's queue 5, replication 5 and apply 2 to 3. The run with +69 had three bad seconds, in which only the wait
for the link rose. The generator was on time, and the cause is unknown.

The same runs sampled each index node's threads while the leaders spread at 30,000/s. In the second in which a node first led, **its compiler threads took 1.5 to 3 cores,** against under 0.5 before and afterwards, in both builds.
That confirms that the successor's code is cold. At 7,500 commits/s its busiest thread stayed below 0.6 cores; at the peak it gets twice that rate on a quarter of the cores.

## What stands in the way

| Obstacle | Measurement | What could remove it |
|---|---|---|
| **A coded batch waits, and then for the slowest of six nodes.** The typical upload is at 2.1 to 2.3 times its limit. | The nearby write takes 21 to 25 ms, against an echo and a sync of 6 to 7. [No variant](nearby-traffic.md) took more than 1.5 ms from it. | A code that needs only the fastest of more nodes, which is a new format |
| **Clients that cannot move** | With `even`, one machine made 99% of the measured refusals. It lost 4.7 cores, and its network carried 0.57 Gbps, against 0.52 of its clients' bytes alone. | Nothing in the gateway |
| **A leader has no reserve.** | Its thread ends near 18,000 commits/s, and the peak brings 15,000. A backlog then drains at a fifth of the rate at which it arose. | More shards, or [reading keys in batches](leader-thread.md) |
| **A node that has never led compiles while it takes a full shard.** | Its compiler takes 1.5 to 3 cores, and a leader has no reserve. | Running the leader's code when a node starts, as the gateway does |
| **CPU is flat,** at 96 to 98 cores against the target of 70. | The nearby loops take 45, and [no part of them](data-path-cpu.md) is large. | Fewer and busier gateways |
