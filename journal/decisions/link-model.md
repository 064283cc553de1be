# A model of the link

## Problem

A run of the pacer on real processes takes a minute, needs a quiet machine, and covers one link.
The old unit test drove only the controller, with one perfect sender, and so missed all three faults
that separate machines showed: stalled processes, per-machine queues and the cost of probing.

## Choice

`PacerScenario` runs the production pacers of up to 48 senders in virtual time, against queues of
bytes without packets. All scenarios, with three seeds, take 10 s. It has no congestion window and no
kernel pacing, so it overstates what a large write does to one machine's queue: where it drops half
of the bytes of 0.1.0, real machines lost 1%.

The per-machine link follows one that was measured with paced UDP from 4 virtual machines under a
common cap of 600 Mbps:

| Offered | Observed |
|---|---|
| 560 Mbps from one machine, then 660 | No queue; then 50 ms within 0.5 s and 10% loss. The burst allowance is at most 5 ms. |
| 3 x 190, then 3 x 210 | No queue; then 50 ms and 5% loss on each, while an idle machine saw nothing |
| 3 x 190, then 2 x 280 | A queue of 28 ms for 0.3 s: the free share arrives late |
| 2 x 280, then 3 x 190 | No queue: a new sender gets its share at once |
| 480 + 80 | No standing queue: shares are max-min fair, not equal |
| Nothing | The one-way delay wanders by 1 to 4 ms for seconds at a time |

The first guess, equal shares behind a token bucket of 20 ms, was wrong on both counts.
[link-headroom.md](link-headroom.md) adds a limiter that averages over half a second.

## The controller of 0.1.0

The worst of three seeds over 30 s. The last column is the fourth second after the change.

| Scenario | Link used | Queue p99, ms | Dropped | Link used after 3 s |
|---|---|---|---|---|
| `STEADY` | 99.5% | 8.2 | 0.000% | 99.2% |
| `ONE_SENDER` | 99.5% | 7.8 | 0.000% | 99.2% |
| `RATE_10_MBPS` | 97.7% | 34.3 | 0.000% | 98.3% |
| `RATE_100_MBPS_80_MS` | 99.5% | 6.6 | 0.000% | 98.5% |
| `RATE_10_GBPS_200_MS` | 99.4% | 9.8 | 0.000% | 99.7% |
| `SHALLOW_BUFFER` | 94.4% | 7.9 | 2.405% | 94.5% |
| `DEEP_BUFFER` | 99.4% | 9.2 | 0.000% | 99.0% |
| `RANDOM_LOSS` | 90.1% | 37.1 | 0.513% | 92.7% |
| `TOKEN_BUCKET` | 99.3% | 64.8 | 0.376% | 99.4% |
| `ONE_SLOW_MACHINE` | 94.9% | 99.8 | 16.024% | 90.1% |
| `SHARES` | 74.0% | 62.7 | 0.313% | 66.1% |
| `SHARES_10_GBPS` | 72.4% | 49.6 | 54.348% | 63.5% |
| `CHANGING_SENDERS` | 99.5% | 8.1 | 0.000% | 100.0% |
| `CHANGING_SENDERS_10_GBPS` | 99.6% | 8.3 | 0.000% | 97.4% |
| `CHANGING_SHARES_10_GBPS` | 78.4% | 49.7 | 64.741% | 76.6% |
| `CHANGING_SHARES` | 83.9% | 49.9 | 50.871% | 72.3% |
| `WANDERING_DELAY` | 99.1% | 8.6 | 0.000% | 98.7% |
| `JITTER` | 98.2% | 26.6 | 0.000% | 96.5% |
| `PAUSES` | 92.3% | 65.1 | 0.060% | 67.1% |
| `SATURATED_CPUS` | 53.2% | 76.2 | 0.047% | 26.9% |
| `SATURATED_CPUS_SHARES_10_GBPS` | 51.8% | 47.6 | 27.857% | 51.6% |
| `CAPACITY_TIMES_2` | 99.2% | 12.4 | 0.000% | 88.0% |
| `CAPACITY_TIMES_4` | 99.5% | 8.3 | 0.000% | 96.6% |
| `CAPACITY_HALVED` | 99.5% | 8.7 | 0.000% | 96.4% |
| `CAPACITY_TENTH` | 97.6% | 13.2 | 0.000% | 51.1% |
| `SHALLOW_BUFFER_HALVED` | 95.4% | 7.9 | 6.062% | 91.4% |
| `PATH_LONGER` | 99.3% | 75.1 | 0.760% | 28.0% |
