# Why SOFAJRaft, and what it needed

## Problem

Each shard needs replicated commits at tens of thousands per second, a failover within about a
second, and reads that stay linearizable when a leader is paused.

## Options

Measurements taken before the design: five JVMs on 12 cores, fsync on, RocksDB, batched commands.

| | SOFAJRaft 1.4.1 | Apache Ratis 3.3.1 | MicroRaft 0.9 |
|---|---|---|---|
| Commit p50/p99 at 60,000 records/s, one group | 10/22 ms | 5/17 ms | 8/15 ms |
| 16 groups | 12/49 ms | 36/153 ms | 12/25 ms |
| Failover after `kill -9` | 0.5–0.7 s | 0.7–1.0 s | 2.2–5.0 s |
| Stale reads from a resumed leader | 0 of 30 | 3 of 8 | not run |

Ratis gave wrong answers and MicroRaft failed over too slowly, so we use JRaft. Both JRaft and Ratis
lost acknowledged writes when a voter returned with an empty disk; see
[returning-voters.md](returning-voters.md).

## What reading JRaft's source changed

| Finding in 1.4.1 | What we do |
|---|---|
| Votes are not synced by default. | An identity never outlives its process, so votes need no storage. The term is synced in the shared log. |
| A log storage must report failure by its return value. After that JRaft acknowledges nothing, but a failed write of the term is only logged. | The first failure of either is final, and ends the process. |
| A follower checks its leader once per election timeout, so a failover takes up to two. | Our timer checks four times as often. That allowed a timeout of 500 ms instead of 300 ms. |
| A heartbeat's response is dropped after half an election timeout, so a slow majority deposes its leader. | Our transport waits at least 2 s. |
| A pre-vote is refused to a candidate that the local configuration lacks. After a resume that is every candidate. | We answer such pre-votes from the logs alone. |
| ReadIndex counts only the new configuration during a change. | One voter changes at a time, so its majority intersects every old one. |
| ReadIndex on a deposed leader forwards the read, and does not report its term. | The transport refuses to forward, and we compare the term after the round. |
| Its timers tick every millisecond. | Three sleeping threads serve all groups. |
| A cancelled snapshot download is not awaited, and deletes the directory that its successor uses. | The download's future cannot be cancelled; it ends by its own flag. |
| A failed fsync of a downloaded file is ignored. | The files are synced again before the snapshot is loaded. |
| A snapshot chunk is read into a buffer that grows by 1 KiB per copy. | The step is one chunk. We did not measure this change by itself. |

From RocksDB's documented behavior: an iterator that hits a read error becomes invalid, exactly as at
the end of its range. The cursor checks its status, or a listing would silently omit keys.

## Failover

`benchmarks/index-failover.sh --rate 500 --size 20KB`, two regions, three runs each, on a machine at
a load average of 40 on 32 cores. The round trip is 180 ms, and the target is 1,680 ms.

| Leader's node | Failed uploads | Longest wait | All groups healthy after its return |
|---|---|---|---|
| killed | 0 of 15,026 | 741, 762, 705 ms | 5.9, 6.2, 5.6 s |
| paused | 0 of 14,944 | 832, 776, 769 ms | 2.6, 2.4, 2.4 s |

The last column includes starting the node's JVM and those of the commands that watch it.
