# Pacing the link

This is the design of 0.1.0. [link-rate-controller.md](link-rate-controller.md) has its successor.

## Problem

Commits share each link with the copies home. A link that is filled by TCP keeps its queue full,
and every commit waits in it. Measurements taken before the design (170 ms, 1 Gbps, 16 streams)
gave a small message p50 206 ms and at worst 596 ms unpaced, and 171 / 172 ms paced at 897 Mbps.
The drain must still get 95% of a link whose capacity nobody configures.

## Options

**Each sender runs its own controller.** Kept as `network.pace_per_node`; see below. Senders come and go with every extent.
One that starts must ramp up, and one that stops leaves a gap, while feedback takes a round trip.
Only their sum matters to the queue.

**The receiver paces its requests.** Rejected on paper. A 1 MiB response is a burst of 8 ms at
1 Gbps, and the source's disk latency moves each burst by an unknown time.

**One coordinator per link in the sending region** grants 1.5 ms of link time at a time, and the
sender writes as the grant arrives. Chosen. It has one control variable, the feedback to senders
takes a local round trip, and reads and copies are scheduled in one place. It costs about 700 small
calls and 100 probes a second on a saturated link.

## Delay-based, fixed, unpaced

`PacerBenchmark`: three senders and one receiver in one JVM, the link
simulator at 180 ms, 12 s per row after 3 s of settling, single runs, load average about 1.
The excess is that of small calls over the round trip.

| Mode | Link | Payload | Excess p50 | Excess p99 |
|---|---|---|---|---|
| unpaced | 1 Gbps | 99.9% | 112.4 ms | 119.9 ms |
| fixed at 970 Mbps | 1 Gbps | 96.8% | 1.7 ms | 5.1 ms |
| fixed at 970 Mbps | falls to 500 Mbps | 100.1% | 114.0 ms | 124.7 ms |
| delay-based | 1 Gbps, from a cold start | 97.7% | 3.0 ms | 27.7 ms |
| delay-based | falls to 500 Mbps | 99.2% | 3.0 ms | 8.6 ms |
| delay-based | rises to 1 Gbps | 99.0% | 2.4 ms | 12.7 ms |
| delay-based | falls to 100 Mbps | 88.7% | 2.0 ms | 61.3 ms |
| delay-based, 80 ms | 1 Gbps | 98.6% | 2.7 ms | 9.5 ms |

A right fixed rate has the shortest queue, and a wrong one is as bad as none. The delay-based
controller is the default, and the fixed rate remains as a setting. A tenfold fall takes longer than
3 s to settle, because several seconds of granted bytes already wait in socket buffers.

## Per link against per node

On the local cluster (one queue per link, 300 Mbps, uploads at 480 Mbps, 20 s, one run each, load
average about 40) the coordinator carried 96% of the link and per-node controllers 89%.

On virtual machines whose emulated link gives each machine its own queue and an equal share (5 + 8
nodes of 4 cores, 3,200 uploads/s, 530 Mbps, one run each), the coordinator's probes see only its own
machine's queue. The other machines overflowed theirs, and the dropped commits waited for
retransmission:

| Pacing | Commits slower than 300 ms, per gateway |
|---|---|
| per link | 1.1 to 15.4% |
| per node | up to 13.8% |
| per node, with fast growth put off after a fruitless attempt | 0 to 2.0% |

Those shares are token buckets. An excess passes for a while, so the controller saw no queue, sped
up, and then met a full one, every two seconds. The last row's rule is on in both modes. As first
written it fired after one fruitless attempt, which noise alone can cause: a link that had grown from
20 to 500 Mbps then stayed below 28 Mbps for 12 s. It now takes three in a row, and an outage resets it.

A hybrid, in which a node throttles itself only when its queue exceeds the others', was not built.
The requirements describe one link per pair of regions, so that case has the default.

## Congestion control

BBR is used only for bulk transfers. With the machines' default of BBR on all connections, 11% of
one gateway's nearby writes took over 150 ms, warm-up included; with CUBIC nearby it was under 1.5%
after warm-up. The runs differ in more than that, so this is a hint, not a measured gain.

## What failed

- **A full queue taken for a longer path.** A delay that survives three back-offs is tested by a
  pause: if it stays, it becomes the new minimum. At 12 Mbps the first pause of 1.5 s ended before
  the sockets had drained, and the queue stayed full for good (p50 +126 ms). The pause now scales
  with the rate, up to 8 s.
- **A minimum learned on a full queue.** The first probes waited for their TLS handshake while the
  first bulk bytes filled the link, with the same result (p50 +125 ms at 12 Mbps). Bulk bytes now wait
  for the first probe response: p50 +6 ms, p99 +30 ms, 95% at 12 Mbps. At 4 Mbps the queue still
  stays full (+165 ms, 97% payload); links that slow are not a target.
- **Stalls taken for a queue.** On a just-started, overloaded cluster a series of stalls cut a 1 Gbps
  link's rate to 1 Mbps, and it needed 12 s to come back while remote reads waited. A first queue
  under very light use now costs only a pause, and a deep cut is followed by start-up growth. In the
  model test the link is above 85% again 4 s after the stalls end; it was not measured on a cluster.
- **A quick return to the previous rate after a deep cut**, as CUBIC does, meant for cuts caused by
  stalls. Over three 12 s phases at 1 Gbps it gave 96.4 to 98.2% against 97.8 to 98.8% without it,
  and p99 of 11 to 15 ms against 13 to 17 ms. No gain beyond noise, so it was dropped.
- **The simulator's turns were counted in buffers**, not bytes, so a connection with many small
  messages got a far smaller share of a full link than a router would give it (p50 +1.9 s at 4 Mbps).
