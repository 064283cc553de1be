# Delays that the load does not cause

## Problem

At full size, 3 to 14% of the uploads were refused while the nearby write took 200 to 400 ms. Admission took every delay for a queue. Above its target of 300 ms
the limit fell until the flow had only its queue share in flight, whether or not the delay followed. Refusals then lowered the target to 70 ms, which kept them going.

`DelayedGatewayTest` models one loop with 1,250 uploads/s, whose storage carries eight times that. A standing delay of 500 ms had 94% of them refused.

## Options

| Option | Verdict |
|---|---|
| The delay minus its recent minimum | Not built. At the controller's equilibrium a shared queue and a slow network look alike, so the minimum creeps up. |
| Probe by raising the limit | Not built. One gateway of 48 gains throughput from the others without seeing more delay, so all would keep raising. |
| A limit of the peak rate times a second, in place of the controller | Not built. It does not divide a bottleneck among keys, and a true overload would always have a second of delay. |
| A target of 1 s while nothing is refused | No refusal in the model. But an overloaded shard's queue reached 2.9 s instead of 1.6, and the longest wait at an overload's onset 1.9 s, against the tests' 2 and 1.75. |
| A target of the present delay plus 100 ms, up to 1 s | The same failures, and 1.6% refused under jitter |
| **Tolerate only the delay that the gateway times itself** | Chosen. A shard leader reports its own queue, which keeps the short target. The event loop's and the nearby write's delay add to the target, up to 1 s. |

So the controller stayed: its fault was its input. Once the loop sheds, the tolerance ends, and the throughput decides. If that falls below 85% of its
recent peak while requests are refused, the delay that remains is not this loop's queue. It is tolerated again, and decays over 12 s.
With a margin of 100 ms on it, the goodput behind 500 ms was 74 to 77%; with a factor of 1.3 it is 86%.

## Result

The model, in virtual time. "+N" is ms over the round trip.

| Case | Before | After |
|---|---|---|
| A standing delay of 200; 500; 800 ms: refused | 0; 94%; 95% | None |
| Exponential jitter with a mean of 250; 400 ms, after a step to three times the load | 0; 86% | None; one of four seeds had 2.2% at 400 |
| Paused half of the time, for 50 ms to 2 s | None | None |
| Three times the capacity behind 150; 500 ms: goodput | 11%; 5% | 91%; 86% |
| The storage loses three quarters of the load: goodput; p50 and p99 of the first 30 s | 100%; +84, +925 | 100%; **+1,023, +2,802** |

The last row is the cost. A real loss of nearby capacity looks like a slow network until the peak throughput has decayed, so admitted requests wait
about a second longer for some 20 s. Likewise, a client with thousands of connections that saturates the nearby disks keeps up to 1 s queued there instead of 0.3.

On a dedicated machine, three alternating runs of `benchmarks/overload.sh listings spike`, with 13 nodes on 8 cores, and 2,000 uploads/s that rise to 15,000 for 15 s.
The builds differ only in this change, the [attempt of yielding flows](../bugs/listings-refused-under-jitter.md) and the [withdrawal](slow-gateways.md). The generator was seconds late in five of the six spikes.

| Measure | Before | After |
|---|---|---|
| Spike: uploads that failed three attempts, of 275,000 | 13,417, 15,448, 13,735 | 349, 2,122, 94 |
| Spike: refused attempts | 132,000, 147,000, 139,000 | 29,000, 65,000, 17,000 |
| Beside 800 listings/s: the uploads' p99 | +138, +94, +62 | +81, +130, +89 |
| Listings served, of 12,000 | 4,854, 7,088, 7,251 | 6,014, 4,661, 6,160 |

## A shard's backlog after a step

With this change, a full-size run still refused 6,430 uploads 4 s after its step, while one leader fell behind for 3 s. `ShardBacklogTest` shows a cause that fits. A flow sheds after 1 s instead of 2 if its queue
would need 3 s to drain. A shard's flow is only a second old then, and starts a third of the arrivals while the leader's own queue drains, so the prediction was far too long. Those flows now wait the full 2 s.
That alone let a shard that stays overloaded swing back to a queue of 1.4 s, because the end of its first queue counted as jitter. One step of the delay now counts as at most 200 ms, and the second peak is below 1 s.
Predicting from the completions instead saved only the first row below.

| The shard's capacity for 3 s, as a share of its load | Refused before | After; the longest upload |
|---|---|---|
| 0.7 | 1,605 | None; 1.9 s |
| 0.6 | 5,518 | None; 2.3 s |
| 0.5 | 6,806 | None; 2.7 s |

## What stands in the way

A delay above 1 s still lowers the limit, since admission and the commit must fit into the same 5 s. A region whose network or disks are saturated is
overloaded, and refuses the excess; a refused body has usually crossed the network already.
