# Hedged appends without sealing

[nearby-traffic.md](nearby-traffic.md) has later limits on hedges.

**Problem.** An upload waits for all three replicas, so one slow node sets its latency. A paused node gives no error at all, and the failure detector needs seconds. The target is a p99 of one round trip plus 100 ms in the 10 s after a node is paused.

| Option | Verdict |
|---|---|
| Acknowledge two of three | Rejected: the upload would not survive two losses. |
| Write four copies and wait for three | Built and removed; see below. |
| Seal the extent at the first late append | Not built: on a busy machine appends are late all the time, and each would cost a registration, a tiny extent and a relocation. |
| Hedge to another extent and keep the first open | Chosen. A node is avoided exactly while it has an overdue append, so a paused node is avoided until it wakes and a hiccup costs nothing afterwards. |

The delay is the smoothed latency plus four deviations, as in TCP, with samples capped at twice the delay. One timer serves all chunks.

## Measurements

`benchmarks/storage-node-failure.sh`, 500 uploads/s, ten nodes on eight cores of a loaded machine (load average 35 to 55 on 32 cores), one run:

| Fault | Failed | p50 | p99 | max |
|---|---|---|---|---|
| none | 0 of 4,983 | 196 ms | 260 ms | 301 ms |
| `SIGSTOP` | 0 of 4,985 | 204 ms | 317 ms | 359 ms |
| `SIGKILL` | 0 of 5,006 | 197 ms | 246 ms | 305 ms |

The pause misses the target of 280 ms on that machine, where the run without a fault already takes 260 ms. In virtual time the same pause costs under 50 ms (`UploadTest`).

## Slow nodes, an earlier hedge and a fourth copy

A node that is always slow raised the estimate, and so was never late. A gateway now measures how
long each append waits for its last replica alone, and avoids a node whose mean reaches 4 ms.
A [ranking](nearby-latency.md#ranking-the-nodes) has since replaced that limit.

The set-up is that of [nearby-batching.md](nearby-batching.md), with three runs of each variant. In
the last column one storage node was stopped for 30 ms in every 200.

| Variant | Nearby µs per upload | Hedged | Sync waits above 20 ms | The same with the stops |
|---|---|---|---|---|
| Hedge after 20 ms | 900, 962, 880 | 0.1% | 0.2, 0.8, 0.2% | 4.7, 35, 58% |
| And avoid slow nodes | | | | 1.8, 2.5, 9.9% |
| And hedge after 6 ms | 978, 942, 946 | 2.2% | 2.7, 0.1, 1.2% | 1.7, 9.3, 7.6% |
| Instead four copies, three acknowledgements | 1,046, 1,090, 1,051 | 0% | 0.1, 0.1, 6.3% | 8.6, 8.2, 10.6% |

Avoiding slow nodes is the only clear gain. The runs with 35 and 58% had a mean wait of 18 and 23 ms,
more than the stops explain, so the machines added a slowness of their own. It also hides any gain
of the other two variants: the estimate, not the floor, probably set the delay.

The fourth copy cost 16% more CPU and a third more disk space, and its short replicas would need a
length each in the catalog. It is the commit "Try a fourth nearby copy with three acknowledgements".

The floor is now 10 ms, a value that was not run on those machines. At 20 ms a hedged upload cannot
meet 25 ms on any machine, and at 6 ms hedges cost 4% of the CPU. In virtual time a pause now costs
less than 25 ms (`SmallAppendTest`). The floor grows with the chunk, so that of 1 MiB is unchanged.

With the 6 ms floor, one pause of 3 s delayed none of 21,777 uploads by more than 75 ms, and 0.4% by
more than 30 ms.

`WARM_UP=25s benchmarks/storage-node-failure.sh --rate 1000 --size 20KB` with the 10 ms floor, on one
loaded machine (load average 22 to 40 on 32 cores), two runs, no failed upload: the p99 was 209 and
225 ms without a fault, 213 and 212 ms after `SIGSTOP`, and 302 and 210 ms after `SIGKILL`. The 302 ms
misses the target of 280, and its cause was not established.

## What went wrong

- With one floor of 20 ms for all chunks, a cold cluster hedged once per 5 MB upload, and a warm one never. Hedges then add load exactly when the machine is short of CPU. Chunks of large uploads now have a floor of 60 ms; its gain was not measured by itself. Small uploads hedge 2 to 8% of the time on an overloaded machine and not at all at a low rate.
- The adaptive delay alone did not protect a gateway that was short of CPU in a full-size run: to it every node looks late. Hedges now also draw on a budget of a tenth of the chunks. Its effect at that size is not part of the figures above.
- Each attempt to register standby extents first had a new random token. When a reply was lost, the catalog held open extents that their writer did not know, until the session ended. Registrations now carry a sequence number and are repeated until they are answered.
