# The second rate controller

It replaces the controller of [link-pacer.md](link-pacer.md). [link-headroom.md](link-headroom.md) has its successor.

## Problem

On separate machines 0.1.0 carried 79 to 80% of a 10 Gbps link, lost 0.7 to 1% of small packets, and
on busy CPUs cut a 1 Gbps link to 1 Mbps. It took its own stalls for queues, probed in large steps,
and saw only the coordinator's queue. A grant of 1.5 ms of a 10 Gbps link is also a burst of 75 ms
for a machine with a share of 200 Mbps.

## Options

| Option | Outcome |
|---|---|
| Kernel round trips from `TCP_INFO`, or UDP probes with kernel timestamps | Not built. The first is blind behind a TCP proxy such as the local simulator, and the second needs UDP. Neither excludes the stalls of a user-space tunnel. The kernel's retransmission count is used. |
| The lowest delay of the latest probes | Chosen. The last probe behind a stall has waited for one probe interval at most. With receivers that stall for 90% of the time, the model keeps over 90% of the link. |
| Grants of bytes, spread over time by each sender | Rejected on paper: a stalled coordinator idles the link. |
| Rates per sender, from one controller fed with the median queue | Chosen. Each sender also runs that controller on its own excess queue. |
| Short pulses above the capacity | Rejected on paper: a token bucket hides them. |
| 1% above the remembered capacity, and growth by the excess carried without a queue | Chosen |

## In the model

[The model](link-model.md), worst of three seeds. The last columns are the fourth second after the change.

| Scenario | Link used: 0.1.0 | now | Queue p99, ms: 0.1.0 | now | Dropped: 0.1.0 | now | Used after 3 s: 0.1.0 | now |
|---|---|---|---|---|---|---|---|---|
| `STEADY` | 99.5% | 99.7% | 8.2 | 5.1 | 0.000% | 0.000% | 99.2% | 99.7% |
| `ONE_SENDER` | 99.5% | 99.4% | 7.8 | 5.1 | 0.000% | 0.000% | 99.2% | 99.4% |
| `RATE_10_MBPS` | 97.7% | 95.8% | 34.3 | 13.6 | 0.000% | 0.000% | 98.3% | 95.7% |
| `RATE_100_MBPS_80_MS` | 99.5% | 99.2% | 6.6 | 4.9 | 0.000% | 0.000% | 98.5% | 99.3% |
| `RATE_10_GBPS_200_MS` | 99.4% | 99.8% | 9.8 | 4.8 | 0.000% | 0.000% | 99.7% | 99.6% |
| `SHALLOW_BUFFER` | 94.4% | 99.7% | 7.9 | 5.9 | 2.405% | 0.000% | 94.5% | 99.3% |
| `DEEP_BUFFER` | 99.4% | 99.7% | 9.2 | 5.1 | 0.000% | 0.000% | 99.0% | 99.7% |
| `RANDOM_LOSS` | 90.1% | 99.7% | 37.1 | 5.7 | 0.513% | 0.000% | 92.7% | 99.5% |
| `TOKEN_BUCKET` | 99.3% | 100.0% | 64.8 | 7.1 | 0.376% | 0.000% | 99.4% | 99.9% |
| `ONE_SLOW_MACHINE` | 94.9% | 99.5% | 99.8 | 6.2 | 16.024% | 0.000% | 90.1% | 99.1% |
| `SHARES` | 74.0% | 99.8% | 62.7 | 6.6 | 0.313% | 0.000% | 66.1% | 99.7% |
| `SHARES_10_GBPS` | 72.4% | 99.9% | 49.6 | 9.6 | 54.348% | 0.000% | 63.5% | 99.7% |
| `CHANGING_SENDERS` | 99.5% | 99.6% | 8.1 | 7.7 | 0.000% | 0.000% | 100.0% | 99.9% |
| `CHANGING_SENDERS_10_GBPS` | 99.6% | 98.9% | 8.3 | 12.5 | 0.000% | 0.000% | 97.4% | 99.2% |
| `CHANGING_SHARES_10_GBPS` | 78.4% | 97.8% | 49.7 | 19.2 | 64.741% | 0.000% | 76.6% | 94.8% |
| `CHANGING_SHARES` | 83.9% | 95.4% | 49.9 | 27.3 | 50.871% | 0.000% | 72.3% | 87.5% |
| `WANDERING_DELAY` | 99.1% | 99.5% | 8.6 | 6.4 | 0.000% | 0.000% | 98.7% | 96.5% |
| `JITTER` | 98.2% | 99.7% | 26.6 | 8.5 | 0.000% | 0.000% | 96.5% | 99.5% |
| `PAUSES` | 92.3% | 97.5% | 65.1 | 13.9 | 0.060% | 0.000% | 67.1% | 98.6% |
| `SATURATED_CPUS` | 53.2% | 82.5% | 76.2 | 23.0 | 0.047% | 0.000% | 26.9% | 81.6% |
| `SATURATED_CPUS_SHARES_10_GBPS` | 51.8% | 84.6% | 47.6 | 22.3 | 27.857% | 0.179% | 51.6% | 79.8% |
| `CAPACITY_TIMES_2` | 99.2% | 99.7% | 12.4 | 4.4 | 0.000% | 0.000% | 88.0% | 99.9% |
| `CAPACITY_TIMES_4` | 99.5% | 99.7% | 8.3 | 4.9 | 0.000% | 0.000% | 96.6% | 95.5% |
| `CAPACITY_HALVED` | 99.5% | 99.5% | 8.7 | 5.2 | 0.000% | 0.000% | 96.4% | 97.9% |
| `CAPACITY_TENTH` | 97.6% | 98.9% | 13.2 | 7.9 | 0.000% | 0.000% | 51.1% | 83.0% |
| `SHALLOW_BUFFER_HALVED` | 95.4% | 98.8% | 7.9 | 7.5 | 6.062% | 0.214% | 91.4% | 93.4% |
| `PATH_LONGER` | 99.3% | 92.0% | 75.1 | 14.6 | 0.760% | 0.000% | 28.0% | 15.3% |

A longer path (`PATH_LONGER`) now costs more than before: the delay counts as a queue for 4 s.

Single changes, each against the version before it:

| Change | Gain |
|---|---|
| Reports carry bytes and an interval, not a rate; loss is matched to the bytes sent a round trip earlier | `CHANGING_SENDERS_10_GBPS` from 65% to 99.9%; `SHALLOW_BUFFER` from 0.9% dropped to none |
| Delaying the growth of shares by 120 ms | `CHANGING_SHARES` from 89% and 42 ms to 96% and 20 ms; but `CHANGING_SENDERS` from 99.6% and 8 ms to 96% and 14 ms |
| That delay only while senders meet different queues | `CHANGING_SENDERS` back to 99.3% and 8.5 ms |
| Counting a backlogged sender's rate as tested at 60% use instead of 80% | `SATURATED_CPUS` from 72% to 83% |
| A quick cut under a long queue only if the senders stop asking for their rate | After 10 s of 300 ms jitter, the lowest capacity is 25% of the true one instead of 0.3% |

## On real links

Full clusters with `benchmarks/machines.sh` at 180 ms, on shared virtual machines of 4 cores where each
has its own queue. Single runs. The echo is 200 UDP packets a second from each nearby machine; its p99
is that of the median machine, and +5 to +15 ms with little traffic on the link. 0.1.0 differs in more
than its pacer.

| Nearby + home, link | Build | Link used under uploads; after | Echo lost | Echo p99, ms | PUT p99, ms |
|---|---|---|---|---|---|
| 5 + 5, 600 Mbps | 0.1.0 | 82%; 86% | 1.0%; 0.8% | +49; +47 | +265 |
| | draft, shares always delayed | 89%; 88% | 0.03%; 0% | +32; +32 | +127 |
| | draft, shares never delayed | 90%; 91% | 0.04%; 0.19% | +32; +25 | +66 |
| 16 + 10, 2 Gbps | 0.1.0 | 82%; 84% | 0.69%; 0.51% | +49; +45 | +388 |
| | now | 86%; 86% | 0.14%; 0.69% | +35; +46 | +164 |
| | now, again | 78%; 82% | 0.22%; 0.48% | +36; +37 | +265 |

So the targets of 95%, +8 ms and 0.05% are **missed on per-machine shares**, and the model is too kind.
With 5 senders the capacity estimate stayed within 8% of the truth, but the sent rate swung between 35%
and 110% of it several times a second. The likely cause is that senders run out of sendable bytes, either
because the pulling side's requests move between replicas or because a connection's window is still
small; the runs did not tell these apart. The link's shares follow such swings late. With 16 senders
the coordinator's rate stood at 1.2 to 1.45 times the capacity, presumably because only a minority of
senders had a queue at any time, which the median ignores.

To try next: steady demand per sender (a copy that stays with one source, and fewer, warmer
connections); a higher quantile than the median while queues differ; and a model with such swings.

On a packet-level link of 100 Mbps with one queue of 50 ms (`benchmarks/packet-link.sh`), where payload
can reach 96%, one run each on a machine with a load average near 40:

| Build | Link used under uploads; after | Packets dropped | Echo p99, ms | PUT p99, ms |
|---|---|---|---|---|
| 0.1.0 | 76%; 83% | 4,359 of 404,000 | +50; +50 | +166 |
| now | 78%; 89% | 0 of 603,000 | +18; +56 | +47 |

The emulator itself was up to 27 and 107 ms late, so those delays say little. The drain misses its
target here too. In the local simulator, with an endless backlog on fixed connections
(`PacerBenchmark`, load average 50), a draft carried 97% of 1 Gbps. That also points to the demand.

## What failed

- **Giving unused rate to the others within 0.2 s** fought the delay of shares and ended in bursts (p99
  48 ms). **Not doing it at all** left the link at 75% for good, since no excess ever arose. It now acts
  over a second, and only below 91% use.
- **Bursts of 5 ms of a sender's own rate** instead of 25 ms, together with no overbooking, left 8% of
  the link on saturated CPUs.
- **Expiring senders by the coordinator's clock**: after its own pause it could give the first report
  the whole link, and it dated all waiting reports alike. `PAUSES` had a p99 of 99 ms.
- **Correcting a long queue by the bytes sent since** trusts the capacity that is in doubt. A 10 Mbps
  link stayed full until its queue passed for the path.
- **Fewer constants** was a goal, and is met only by the control law, with 12. Filtering, sharing and
  the per-machine rules add about 30.
