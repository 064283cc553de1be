# Commits under packet loss

## Problem

TCP delivers in order, so one lost packet stalls every commit behind it for up to a round trip. At
0.1% loss each way and 170 ms, a connection with 50 commits/s has about 17 packets in flight, which
stalls 1.7% of them. The target is a p99 of RTT + 50 ms. A hedge cannot meet it: the loss shows only
after one round trip, and the hedge needs another.

## Options

- **More connections** divide the stalls, but a commit's own packets are still lost, and hundreds of
  gateways multiply the connections at each index node. Not built.
- **QUIC streams** remove the blocking, but need a second transport with its own TLS. Not built.
- **Sending twice**, the copy through a follower, needs no new connection: every gateway has one to
  each index node. The leader logs the two copies once. Built.

Duplicates cost two more messages each way and help only on a lossy link, so they switch
themselves on. A late response starts 20 s in which one request in eight is duplicated. A duplicate
that beats its original by 30 ms turns them on for all requests for 30 s. A slow leader delays both
copies alike, and so does not trigger them.

## Numbers

`benchmarks/commit-loss.sh` on a packet-level link with 170 ms and 0.1% loss each way: one client,
five index nodes in one process on tmpfs, C1 only, 30 s per run. The 32-core machine was shared,
with a load average of 60 to 110, and the link emulator was late by up to 54 ms.

| Commits/s | Run | Single, p50 / p99 ms | Duplicated, p50 / p99 ms |
|---|---|---|---|
| 200 | 1 | 174 / 300 | 174 / 185 |
| 200 | 2 | 184 / 502 | 174 / 179 |
| 1,000 | 1 | 176 / 345 | 177 / 212 |
| 1,000 | 2 | 208 / 440 | 249 / 586 |
| 1,000 | 3 | 178 / 344 | 185 / 331 |

At 200 commits/s per event loop duplicates meet the target. At 1,000/s they met it once in three
runs. Runs 2 and 3 also had the limits on hedges of [commit-protocol.md](commit-protocol.md), which
run 1 lacked.

The cause of those misses was not isolated. By arithmetic a connection with 500 to 1,000 commits/s
is stalled a fifth to a third of the time, so both copies often stall together. The benchmark does
not balance leaders, so how many connections carried the load varied between runs. The next step is
to add connections in proportion to the rate, beside duplicates.
