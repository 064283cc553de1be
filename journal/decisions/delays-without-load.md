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

## What stands in the way

A delay above 1 s still lowers the limit, since admission and the commit must fit into the same 5 s. A region whose network or disks are saturated is
overloaded, and refuses the excess; a refused body has usually crossed the network already.
