# Headroom on the link

It replaces the control law of [link-rate-controller.md](link-rate-controller.md).

## Problem

With shares per machine, the drain gave a small packet a p99 of +35 ms and up to 0.7% loss, while the model
predicted +7 ms and none.

**Method.** Shared virtual machines, 180 ms, 2 Gbps. "Transfers" are the `rpc` module alone in a scratch
program: 10 or 12 senders answer 1 MB requests of 5 or 6 receivers. The echo is 200 UDP packets a second from
each sender, and its p99 is the median sender's excess over its minimum. The first 6 to 15 s are not counted.
One noisy host can add 10 to 20 ms, so compare only within a table. Runs are single unless several are listed.

## What the machines showed

| Transfers | Link used | Echo p99 |
|---|---|---|
| Fixed rate, 5% of the link | 5% | +7.0 |
| Fixed rate, 96.5% | 96.0% | +7.5 |
| The old controller | 98.5% | +21.2 |

So our writes are as smooth as the kernel's pacing, and `SO_MAX_PACING_RATE` was not tried. The controller
was at fault: it stayed at the capacity. It also measured that 2 to 6% too low, and then accelerated through it.

Paced UDP explains why the last percent costs so much:

| Offered by 12 machines | Observed |
|---|---|
| 96%, in equal or unequal parts, or with rotating senders | No standing queue; brief ones of 10 ms under rotation |
| 104%, after a pause | No queue for 0.7 s, then one that grows to 50 ms |
| 96% on average, each on and off for 100 ms | Nothing for 0.5 s, then 30 to 50 ms |
| The same at 64% | Nothing |

This fits a limiter that leaves each machine what the others have not used in the last half second. Unused
capacity is then *every* machine's allowance for bursts, and at 100% nobody has any. With that limiter
(`AveragedShares`) the model gives the old controller +19 ms, and +44 ms with loss at 10 Gbps.

## Each change's own gain

| Change | Without | With | Where |
|---|---|---|---|
| 2.5% headroom between probes, not 0.5% | +9.8 ms | +6.2 ms | `AVERAGED_SHARES` |
| Rarer and smaller probes where they cause a long queue | +11.8 ms | +6.2 ms | `AVERAGED_SHARES` |
| A sender's rate is capped by the others' mean rates; it replaces the delay of shares | 87%, +27 ms | 95%, +8 ms | `CHANGING_SHARES`. It costs 2 points in `CHANGING_SENDERS`, and gained nothing in transfers where all senders stayed busy. |
| A brief queue that no probe has caused lowers nothing | 69% | 96% | `DELAY_SPIKES` |
| Up to 4 ms that last 0.7 s count as the path; a delay lowers the capacity in proportion to its length | 93%, +35 ms | 98%, +5 ms | `WANDERING_DELAY`, on a draft |
| The capacity keeps 90% through an overshoot; resent bytes are counted exactly, not as segments times MSS (not separated) | 76 to 83% in seconds 5 to 8, up to three overshoots | 95 to 97%, one | Transfers |
| No writes while BBR holds its window at four segments | +7, +21, +21 ms | +9, +11, +18 ms | Transfers over one queue, so within the noise. Without it, traces show the held bytes leaving as one burst. |
| Fewer probes on a slow link | 94.4% | 97.5% | `RATE_10_MBPS` |
| Reports every 20 ms, not 10 | 0.036 cores per sender | 0.020 | Clusters, the pacer's thread |
| The 70th percentile of the senders' queues, not the median | +11 ms | +9 ms | `AVERAGED_SHARES`, on a draft. In the final controller it gains nothing there. |

## Results

| Shares per machine, 2 Gbps | Controller | Link used | Echo p99 | Echo p99 at light load | Echo lost | PUT p99 |
|---|---|---|---|---|---|---|
| Transfers | fixed 97.5% | 97.3% | +10; median pair +9 | | 0 | |
| | new | 97.4% | +14; median pair +9 | | 0 | |
| Cluster of 10 + 5 nodes, `430 70 --size daily` | old | 78%, 91% | +62, +49 | +8, +14 | 0.08%, 0.13% | +171, +156 |
| | new | 92%, 94% | +18, +36 | +10, +18 | 0, 0 | +63, +93 |
| The same with two busy loops per core | new | 83% | +52 | +17 | 0.01% | +237 |

The clusters alternated and differed only in the pacer; the second pair ran for 55 s. The hosts withheld 3.7
and 5.0 cores from the new runs, and 7.9 and 6.3 from the old ones, which favors the new. Only the second new run
has the rule for brief queues. Beside the busy loops, a cross-region GET's first byte took p50 540 and p99
1,206 ms, against 384 and 573 ms at light load. A draft carried 94 to 95% of 5 Gbps from 24 senders without loss.

| One queue of 50 ms, MTU 1500, where payload can reach about 96% | Link used | Echo p99 | Echo lost |
|---|---|---|---|
| Transfers at 200 Mbps, unpaced | 92.4% | +54 | 9% |
| Old controller | 91.0, 92.0, 93.0% | +23, +34, +36 | up to 0.06% |
| New controller | 92.2, 91.1, 93.6% | +9, +18, +11 | 0 |
| New, `packet-link.sh` at 100 Mbps: under uploads; after | 87%; 87% | +13; +7 | 0 |

That emulator was itself up to 8 to 39 ms late.

| Seconds until the rate fits | One queue | Shares per machine |
|---|---|---|
| From a cold start | 3.5 in three runs, 5 and 9 in two | 4.5 in three runs |
| Other traffic takes half of the link | 1.5, and a second queue until 4 | 2, and a second queue until 3.5 |
| That traffic ends | 3 and 4.5 | **18** |

## What is still missed

- **+8 ms.** A fixed rate does little better on these machines, and light load alone gives +7 to +18. On one
  queue, connections that opened together also enter BBR's `PROBE_RTT` together: the link idles for 0.4 s, and a
  queue of 20 ms or more follows.
- **95% in a cluster.** The headroom takes 2.5 points, and the allowed rate stood at 93 to 96%. The 87% of
  `packet-link.sh` was not traced.
- **A faster link within 3 s, under shares.** Only a probe finds it, and each probe there costs some senders
  10 to 25 ms. We chose the commits' latency.
- **Fewer constants.** The package has 70 named ones, and had 65.

## What failed

- **Growth on a timer**, once a probe had met no queue for 1.1 s: any low estimate ended in an overshoot of 50%.
- **Lowering the plateau with every dip** in an overload: it made each overshoot cause the next.
- **Backing off on the typical sender's queue:** it stayed at 3 to 6 ms while others met 25, so runs with and
  without the backoff both gave +15. It now follows the 90th percentile.
- **Ending probes on a minority's queue:** no consistent gain in the model.
- **One connection per eight calls:** +14.8 against +15.1 ms.
- **A machine limit that engages at once** caught senders after every common overshoot, and held the link at 55%.

## The model

Worst of five seeds, or of three at 10 Gbps; old, then new. With other seeds than their tests', `CHANGING_SHARES`
and `CHANGING_SENDERS_10_GBPS` fall just below the tests' 95% and 97%.

| Scenario | Link used, % | Queue p99, ms | Dropped, % | Used in the fourth second, % |
|---|---|---|---|---|
| `STEADY` | 99.7; 98.3 | 6.1; 3.9 | 0; 0 | 100; 98 |
| `ONE_SENDER` | 99.4; 98.2 | 5.2; 5.0 | 0; 0 | 99; 97 |
| `RATE_10_MBPS` | 95.7; 97.6 | 13.6; 9.3 | 0; 0 | 96; 97 |
| `RATE_100_MBPS_80_MS` | 99.2; 98.0 | 4.9; 3.0 | 0; 0 | 99; 98 |
| `RATE_10_GBPS_200_MS` | 99.8; 98.4 | 4.8; 3.7 | 0; 0 | 100; 98 |
| `SHALLOW_BUFFER` | 99.7; 98.3 | 5.9; 4.0 | 0; 0 | 99; 98 |
| `DEEP_BUFFER` | 99.7; 98.2 | 6.1; 3.9 | 0; 0 | 100; 98 |
| `RANDOM_LOSS` | 99.7; 98.2 | 5.7; 3.9 | 0; 0 | 99; 98 |
| `TOKEN_BUCKET` | 100.0; 98.5 | 7.1; 7.9 | 0; 0 | 100; 102 |
| `ONE_SLOW_MACHINE` | 99.5; 98.8 | 6.2; 5.4 | 0; 0 | 99; 98 |
| `SHARES` | 99.8; 98.2 | 6.6; 4.8 | 0; 0 | 100; 97 |
| `SHARES_10_GBPS` | 99.9; 98.4 | 9.6; 5.1 | 0; 0 | 100; 100 |
| `CHANGING_SENDERS` | 99.5; 95.3 | 7.7; 7.0 | 0; 0 | 100; 90 |
| `CHANGING_SENDERS_10_GBPS` | 98.9; 96.7 | 12.5; 5.0 | 0; 0 | 99; 97 |
| `CHANGING_SHARES_10_GBPS` | 97.8; 97.7 | 19.2; 4.8 | 0; 0 | 95; 99 |
| `CHANGING_SHARES` | 95.4; 94.7 | 30.5; 7.7 | 0; 0 | 85; 93 |
| `AVERAGED_SHARES` | 99.2; 97.5 | 18.8; 6.2 | 0; 0 | 99; 97 |
| `CHANGING_AVERAGED_SHARES_10_GBPS` | 97.2; 98.0 | 44.3; 9.5 | 0.077; 0 | 86; 98 |
| `WANDERING_DELAY` | 99.5; 98.1 | 6.4; 3.6 | 0; 0 | 96; 98 |
| `JITTER` | 99.7; 98.0 | 8.5; 6.5 | 0; 0 | 100; 98 |
| `DELAY_SPIKES` | 6.2; 95.6 | 0.0; 3.6 | 0; 0 | 7; 96 |
| `PAUSES` | 96.3; 96.7 | 16.2; 15.9 | 0; 0 | 98; 97 |
| `SATURATED_CPUS` | 82.5; 90.1 | 34.0; 35.9 | 0.036; 0 | 82; 89 |
| `SATURATED_CPUS_SHARES_10_GBPS` | 84.6; 87.0 | 22.3; 44.3 | 0.179; 0.122 | 80; 95 |
| `CAPACITY_TIMES_2` | 99.7; 98.2 | 4.4; 4.4 | 0; 0 | 99; 83 |
| `CAPACITY_TIMES_4` | 99.7; 97.7 | 4.9; 5.8 | 0; 0.008 | 95; 92 |
| `CAPACITY_HALVED` | 99.4; 98.2 | 5.2; 4.5 | 0; 0 | 96; 95 |
| `CAPACITY_TENTH` | 98.9; 98.1 | 13.3; 29.0 | 0; 0 | 56; 85 |
| `SHALLOW_BUFFER_HALVED` | 98.8; 98.2 | 7.5; 7.2 | 0.214; 0.007 | 75; 96 |
| `PATH_LONGER` | 92.0; 96.5 | 14.6; 4.0 | 0; 0 | 15; 34 |
