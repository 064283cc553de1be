# Repair under load

## Problem

Repair used the window of all copies within a region, which grows until a unit takes 300 ms. So it built a queue of that length wherever
the bottleneck was, and clients' requests waited in it. It had been measured only with 100 MB on the lost node. The target is that it takes what the
disks and the network have to spare, and raises no p99 by more than 10 ms, except for extents that survive no further loss.

## Options

| Option | Outcome |
|---|---|
| A rate as a setting | Too slow on an idle cluster and too fast on a busy one. Not built. |
| Each storage node delays repair reads by its uploads' sync delay, as it does for copies home | A home node has few uploads, and the signal misses its network, its CPU and its readers. Not built. |
| **The worker watches its own units** | Chosen. A unit's reads and sync pass the same queues as clients' requests. |

A worker keeps the lowest latency of each unit size. A unit that takes 5 ms longer lowers its concurrency by a fifth, and any other raises it by 2%.
Below one unit it pauses, down to an eighth of the time. The shard's leader ends the throttle through the next lease renewal, when a second
node fails or a commit waits.

## What went wrong

- **Workers took each other's queue for the lowest latency.** All start together, at first with one unit each, and the target was the larger of 5 ms and that
  latency, to suit hard disks. In `RepairThrottleTest`, on one device of 200 MiB/s of which clients use a fifth, the clients' p99 was 16.4 ms. Starting at an eighth of a unit, with a
  fixed target, it is 6.9 ms, while repair uses 66% of the device. On a hard disk, whose seeks vary by more than 5 ms, repair will stay near its floor; that was not tested.
- **The throttle held back the drain.** A pending extent went home only after its repair. In the [simulated burst](simulated-burst.md) of 40 s the link fell to 50% for the last 25 s, and the
  drain took 121 s. Such an extent now also waits for the link, behind all others, and the drain takes 110 s. Giving it its ordinary rank was rejected: repair and drain
  would then work on the same oldest extents, and the newer ones would stay under-replicated.
- **It exposed a livelock of compactions on a full home,** which the earlier build also showed at 2 of 10 seeds. That was fixed separately.

## On real processes

`benchmarks/repair.sh` ran on 12 cores of a shared machine with one disk and a load average of 80 to over 200. The killed node held over 5 GB. Each cell has the p99 of successive intervals of 10 s, in ms. No request failed.

| Build | Phase | GET at home | PUT at home | PUT nearby, 180 ms away |
|---|---|---|---|---|
| Without the throttle | Before | 14, 21, 17 | 19, 46, 19 | 203, 230, 202 |
| | The two intervals around the repair, which took under 24 s | 34, 14 | 145, 19 | 319, 200 |
| With it | Before | 204, 40 | 87, 55 | 278, 226 |
| | During | 30, 96, 54, 34, 13 | 43, 103, 63, 39, 22 | 219, 277, 234, 218, 209 |

**These runs show neither the 10 ms nor a miss:** intervals without repair differ by far more. Another run with the throttle, on a saturated machine, had 14 to 1,996 ms before and 46 to 3,299 during the repair.
They do show the cost. On this busy disk the throttled repair had not finished when either run was stopped, after 86 s and about 100 s; in the second it had finished 4 minutes later.
The script still has to run on a quiet machine.
