# Commits under packet loss

## Problem

TCP delivers in order, so one lost packet stalls every commit behind it for up to a round trip. A
hedge cannot help: the loss shows only after one round trip, and the hedge needs another. The target
is a p99 within 10 ms of its value without loss, at 1% loss each way and 300 to 6,000 commits/s.

## What release 0.1.0 did, and why it failed

It sent a commit a second time through a follower, while a sample of such duplicates overtook their
originals by 30 ms. At 0.1% loss and 170 ms that gave a p99 of +9 and +15 ms at 200 commits/s, but
+42, +161 and +416 ms at 1,000/s: a busy connection is stalled so often that both copies wait. The
trigger also took scheduling stalls for loss, and sent up to 1.6 requests per upload, each of which
the index parsed and forwarded.

A prototype with 300-byte requests between two network namespaces compared transports at 1% loss.
The p99 beyond the round trip, in ms:

| Transport | 300/s | 1,500/s | 6,000/s |
|---|---|---|---|
| One TCP connection | 356 | 372 | 610 |
| 32 TCP connections | 2 | 115 | 181 |
| Each message on two TCP connections | 182 | 474 | 382 |
| One QUIC stream per batch | 191 | 186 | 185 |
| Each batch on two QUIC streams | 3.6 | 2.8 | 3.5 |
| Each batch in two QUIC datagrams | 1.7 | 1.6 | 2.2 |

## Design

**QUIC bypasses TCP and does not replace it.** A full second transport would need its own greeting,
authorization, pacing of large replies and failover, and it notices a killed peer only by silence.
Instead a call stays on its TCP connection, and only its small frames travel in datagrams, under
that connection's random id and the same certificate. Whatever is not acknowledged is written to
the TCP connection after all. That one rule covers a double loss, a firewall, a restarted peer and
a peer of release 0.1.0, so nothing is negotiated.

**Copies are dropped twice.** A window of batch numbers drops the ordinary copy unparsed. Each
connection's set of call ids drops the rare copy over TCP, so a stalled index gets no extra work.

**Nothing backs off**, because a congestion window that reacts to random loss delays commits. So
each message is sent at most three times, and beyond 1 MiB in flight messages take TCP.

## Variants

`benchmarks/commit-carriers.sh`, in the commit "Compare the carriers of redundant calls", which also
has the streams; the next commit removes both. One gateway with four event loops calls four nodes
with 300 bytes, at Poisson times, over the link simulator at 180 ms. Batches of 1 ms unless stated.
Seven variants ran at once on a 32-core virtual machine, 10 s per cell, three times. The host
withheld 12, 6 and 3 cores in the three runs, and in the first the p99 without loss was 31 to 51 ms
at 1,500/s for every variant. The tables give the second and the third run.

The p99 beyond the round trip in ms, at 1,500/s. A burst's length is exponential with the given
mean, and bursts cover 1% of the time:

| Variant | No loss | 1% | Bursts of 1 ms | 5 ms | 20 ms |
|---|---|---|---|---|---|
| TCP | 6.5, 3.7 | 182, 182 | 182, 181 | 182, 182 | 182, 182 |
| Streams | 10.5, 5.5 | 9.8, 8.2 | 13.6, 8.4 | 12.9, 7.8 | 201, 217 |
| Datagrams | 8.4, 5.3 | 9.2, 8.5 | 11.6, 8.3 | 12.9, 9.5 | 234, 6.9 |
| Datagrams, copy at once | 9.9, 5.3 | 7.3, 4.8 | 235, 234 | 235, 234 | 8.6, 233 |
| Datagrams, copy after 2 to 8 ms | 8.7, 5.1 | 8.4, 7.1 | 10.2, 7.4 | 12.3, 233 | 234, 234 |
| **Datagrams, batches of 2 ms** | 9.8, 6.2 | 10.8, 9.3 | 12.4, 10.0 | 11.7, 9.7 | 235, 234 |

At 300/s the last row had 4.9 and 5.7 without loss, and 10.3 and 10.4 at 1%. At 6,000/s it had 37.7
and 15.3 without, and 40.6 and 17.5 at 1%.

CPU per call on both ends, in µs, without loss. Wake-ups are expensive on that machine:

| Variant | 300/s | 1,500/s | 6,000/s |
|---|---|---|---|
| TCP | 517, 492 | 397, 377 | 220, 248 |
| Streams, acknowledged at once | 1,691, 1,614 | 745, 774 | 257, 303 |
| Datagrams, acknowledged at once | 1,436, 1,393 | 665, 701 | 224, 264 |
| Datagrams, delayed acknowledgements | 1,202, 1,167 | 591, 598 | 219, 253 |
| The same, copy at once | 1,050, 1,025 | 607, 623 | 221, 267 |
| **The same, copy delayed, batches of 2 ms** | 1,198, 1,164 | 556, 551 | 209, 231 |

- **Datagrams** save 9 to 15% against streams at the same latency. Streams recover from a long burst
  17 to 34 ms sooner, which does not matter beside the round trip that it costs both.
- **Delaying QUIC's acknowledgements** saves another 11 to 16% at the lower rates. Netty sends one
  after every read, and has no setting for it. Its streams send nothing while that event is held
  back, so they cannot share this gain.
- **Delaying the copy** is what survives bursts: sent at once, both copies die in a burst of 1 ms.
  It costs 2 to 5 ms of p99 under independent loss. We expected it to save CPU, since the copy
  shares a later datagram. At 300/s there is often none, and its timer costs 14% more.
- **Batches of 2 ms** save 5 to 9% from 1,500/s on, for up to 1 ms of median.
- **Bursts of 20 ms defeat every variant**, and those of 5 ms are at the limit. No copy within the
  target's 10 ms can outlast them. A cell has only about ten such bursts, hence the lucky values.

## CPU per upload rose at low rates

It was meant not to. `LOSSES=0%/0 benchmarks/commit-loss.sh` with the commits before and after the
change at the same time, on a loaded machine, with the local cluster's JVM options and four event
loops. All ten nodes' CPU per 1 KB upload through one gateway, in ms:

| Uploads/s | TCP | QUIC |
|---|---|---|
| 300 | 6.1, 6.1, 6.7 | 7.3, 7.4, 7.9 |
| 1,500 | 2.4, 2.5, 2.7 | 2.7, 2.7, 2.9 |

By count, a lone call wakes threads about 14 times instead of 5: the hand-over to the one QUIC thread,
the copy's timer and its arrival, and the acknowledgements, in each direction. That is about a third
of a core per gateway at both rates, and the table above shows it gone at 6,000/s.

Not built: staying on TCP until a sample of datagrams shows loss. It would remove this cost on a
perfect link, but leave the first seconds of every lossy period unprotected, which is when a burst
of uploads begins.

## On separate machines

Since then replies leave at once, requests wait 1 ms, and copies wait longer while nothing is lost;
[commit-path.md](commit-path.md) has those gains and the machines. The p99 beyond the round trip in ms, per
gateway's rate, with 1% loss each way unless stated:

| Measure | 300/s | 1,500/s | 6,000/s |
|---|---|---|---|
| Commits of four gateways, 0.1.0 | 42 | 173 | 190 |
| The same, `0b684a1` | 29 | 35 | 44 |
| The same, now, two runs | 29, 17 | 24, 20 | 20, 25 |
| PUT of 1 KB through one gateway | 22 | 19 | 43 |
| The same without loss | 49 | 65 | 70 |

No upload failed. The last row ran while the hosts withheld 1 to 2.5 cores per machine, so the last two
rows show only that loss costs less than that. On one loaded machine, `commit-loss.sh 1500` gave 16.5 both
with and without loss, and 16.6 with bursts of 1 ms. In a second run, bursts of 3 and 5 ms gave 24 to 44
against 32 and 36 without loss; in the first they gave 124 and 133, with a p50 near 40 that we attribute to
other work. Bursts of 20 ms still cost a round trip (249).
