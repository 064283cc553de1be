# Hedged appends without sealing

**Problem.** An upload waits for all three replicas, so one slow node sets its latency. A paused node gives no error at all, and the failure detector needs seconds. The target is a p99 of one round trip plus 100 ms in the 10 s after a node is paused.

| Option | Verdict |
|---|---|
| Acknowledge two of three | Rejected: the upload would not survive two losses. |
| Write four copies and wait for three | Not built: a third more traffic for every upload, and extents whose replicas differ. |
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

## What went wrong

- With one floor of 20 ms for all chunks, a cold cluster hedged once per 5 MB upload, and a warm one never. Hedges then add load exactly when the machine is short of CPU. Chunks of large uploads now have a floor of 60 ms; its gain was not measured by itself. Small uploads hedge 2 to 8% of the time on an overloaded machine and not at all at a low rate.
- The adaptive delay alone did not protect a gateway that was short of CPU in a full-size run: to it every node looks late. Hedges now also draw on a budget of a tenth of the chunks. Its effect at that size is not part of the figures above.
- Each attempt to register standby extents first had a new random token. When a reply was lost, the catalog held open extents that their writer did not know, until the session ended. Registrations now carry a sequence number and are repeated until they are answered.
