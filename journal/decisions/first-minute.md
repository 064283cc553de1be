# A node's first minute

## Problem

A restarted node meets full load with cold code. We also blamed cold code for a p99 of +21 to +52 ms after 30 s of load.

## Where the time goes

Production's options, 12 or 24 cores of a shared machine, and data in memory. Latencies are milliseconds over the round trip.

**One gateway, restarted in a warm cluster,** that gets 1,200 uploads/s of 20 KB at once:

| Since its first request | p50 | p99 | Its event loops; its compilers, in cores |
|---|---|---|---|
| 0 to 2 s | 40 | 739, of which a cold generator causes 130 | 1.9; 1.2 |
| 2 to 4 s | 10 | 24 | 1.3; 0.8 |
| 4 to 6 s | 10 | 27 | 0.9; 0.3 |
| 10 to 12 s | 9 | 28 | 0.6; 0.1 |
| A warm node | 7 | 12 to 21 | 0.6; 0.0 |

The tail is one stall of under a second. The first upload loads about 240 classes and links 200 lambdas, which takes 225 ms, spread evenly over the front end, the
gateway, the storage node and the index client. A third of the loops' time in that second is the interpreter's. The collector's
cycles are concurrent, and all safepoints of a gateway's first minute take about 20 ms. Deoptimizations fall from 80 to about 5 per 4 s within 20 s.

**A whole new cluster,** 32 s after its first load, has a p99 of +14 to +19 at 3,000 uploads/s, and +12 to +14 another 15 s later. So cold code explains about 3 ms there,
and the rest is the warm path, whose p50 is +6 to +8. [On a quiet machine](measuring-tools.md) the p99 was +12 to +16.
Ten cold nodes on 12 cores still wait for seconds during their first 8 s. Their compilers take 40 s of CPU in the first 12 s.

## Options

The p99 of the restarted gateway's first 4 s, with a generator that had warmed up on the other gateways. The runs are noisy.

| Option | p99 | Verdict |
|---|---|---|
| None | 243 to 474 in six runs | |
| One real upload beforehand; 300 | 154, 215; 105 | The limit for any warm-up. They would store bytes, and need a bucket and a key. |
| Loading and linking the classes on a thread of their own | 374, 583 | No gain |
| A class data archive from the node's previous run | 269, 280 | 56 MB that fit only one JDK and release, so no upgrade gains. Writing it delays a stop by 3 s. |
| An AOT cache with method profiles, under ZGC | Impossible | JDK 25 keeps profiles only with linked classes, which need archived heap objects, which ZGC cannot load. |
| The same under generational Shenandoah | 118, 132 | The best, but it changes the collector, and each host would need a training run, since the archive contains no JDK. |
| Lower thresholds for C1 | The first 2 s as without | No gain |
| Lower thresholds for C2 (1,000 calls, not 5,000) | The first 2 s as without | The loops are warm 2 s earlier, for half as much compilation again. No gain after 32 s. |
| **Uploads to a temporary front end** | 133, 211 | Chosen |

A whole cluster inside the starting JVM would cover the index too, but needs disks, certificates and as much CPU as the build's training run. A real gateway over
fake peers would duplicate the protocols. Neither was built, and compiler priorities were not tried.

## Decision

While a gateway joins, `S3WarmUp` sends 2,000 uploads to a second `S3Server` on loopback, which has a random key, its own metrics and a store that discards them.
It takes about 2 s, and nothing waits for it: in a start from the release archive, it ended 1 s after the node was ready. It starts after the RPC listener, so that two threads do not initialize Netty at once.

| Seven alternating restarts | p99 of the first 4 s | Uploads over +50, median | Until ready, median |
|---|---|---|---|
| Without | 817, 434, 464, 326, 496, 569, 880 | 1,170 | 5.5 s |
| With | 216, 278, 184, 469, 234, 199, 184 | 768 | 5.4 s |

An earlier, noisier series had 228, 265 and 662 without it, 132, 225 and 294 with 1,000 uploads, and 143 and 212 with 3,000.

## What remains

The gateway, the storage node and a new index leader still start cold, and so do downloads and HTTPS. Try the AOT cache again once ZGC can load one.
