# Batch interval, shard count and the shared log

## Problem

The index's CPU per commit was 1.4 ms at 3,000 commits/s, twice the budget of a whole small upload.

## Where it goes

An entry costs about 3.4 ms over five replicas, whatever it holds: eight TLS messages, five fsyncs and
about 40 thread wake-ups. `perf` put 58% in the kernel, 21% in context switches alone, and no method of
ours above 1%. So the cost per commit is the number of entries, and only fewer entries reduce it.

## Measurements

`benchmarks/consensus.sh commit GROUPS INTERVAL 3000`: five hosts in one process on 8 cores, TLS and
fsync, one 250-byte row per command. Other work kept the machine at a load average of 10 to 30, so the
p99 is noisy.

| Change, cumulative | Groups | Interval | CPU per commit | Commit p50 / p99 |
|---|---|---|---|---|
| Two entries in flight, no interval | 4 | none | 1,330–1,480 µs | 2 / 21–36 ms |
| One entry per interval | 4 | 8 ms | 650–700 µs | 6 / 11–12 ms |
| The intervals of all groups begin together | 4 | 8 ms | 510–560 µs | 6.5 / 11–12 ms |
| Followers apply in batches | 4 | 8 ms | 490–550 µs | 7 / 24–27 ms |
| One group | 1 | 8 ms | 250–280 µs | 6.6 / 11–25 ms |

Without an interval, four groups at 30,000 commits/s took 174 µs per commit, at a p50 of 6.6 ms: under
load the entries fill by themselves. The gain from batching on followers is within the noise.

## Decision

The default interval is 4 ms. It adds at most that to a commit, against a budget of 25 ms at the p99,
and a group with no entry in the current interval proposes at once. At 8 ms, half of the p50 budget
would go to the index. Below about 10,000 commits/s the CPU is proportional to the shard count, so a
small cluster should have few shards.

The shared log is a RocksDB database with recycled write-ahead files. In the profile its own work was
about 14% of the CPU, beside 15% in `fdatasync`. A log format of our own could save part of the former,
and we did not build it.

## Idle groups

Rounding heartbeat times to a common 100 ms grid took five idle groups on five hosts from 226–238 to
122–141 ms of CPU per second (C1 only, both versions at the same time on an overloaded machine).

## The cost of a commit under load

`benchmarks/commit-cost.sh` runs five index nodes in one process. A profile at 25,000 commits/s, before
the changes below and on a machine at a load average of 60, gave these shares of the CPU:

| Where | Share |
|---|---|
| Applying commands on five replicas | 38%: RocksDB reads 15, writes 12, our code 11 |
| Event loops otherwise: sockets, TLS, wake-ups and dispatch, for Raft and for clients | 37% |
| Log threads, with `fdatasync` | 13% |
| Flushes and compactions | 6% |
| JRaft's other threads, mostly parsing commands | 5% |

That run had seven elections, because Raft messages shared their loops with requests.

| Change | Reason |
|---|---|
| Raft messages have one loop of their own, and accepted connections move to it; shards have their own loops | Heartbeats waited behind requests on three loops. `RaftGroupTest` blocks all other loops for 3 s and expects the same term. |
| Requests go from their connection's loop straight to their shard's | The first loop dispatched for all shards. |
| Each replica remembers the latest write of each request slot | That row was one of the two reads of every commit. |
| From eight commands per interval, a group uses every second interval | It halves the entries, and adds 2 ms to the mean commit and 4 ms to the slowest. |
| Followers apply every 128 KiB or 80 ms, instead of 16 KiB | At the peak, 16 KiB was every entry. |
| The log's first level is 16 MiB, with files cut between groups | Each flush spans all groups, so each compaction rewrote up to 256 MiB. |
| `consensus.log_directory` | The log's syncs need not share a device with copies. |

`benchmarks/commit-cost.sh`'s program on a dedicated 32-core machine with one disk, three alternating runs
each, 5 to 8 s per rate after 11 s of warm-up. CPU is that of all five nodes.

| Commits/s | 0.1.0: CPU; p50; p99 | With these changes |
|---|---|---|
| 30,000 | 231–262 µs; 5.6–6.2 ms; 14–47 ms | 164–184 µs; 7.8–8.4 ms; 16–17 ms |
| 60,000 | 197–217 µs; 8–12 ms; 46–156 ms | 150–159 µs; 10–11 ms; 25–28 ms |
| 100,000 | 166–178 µs; 45–201 ms; 171–1,142 ms | 168–173 µs; 12–14 ms; 23–156 ms |
| 150,000 | 20–58% failed; 2, 0 and 2 elections per run | None failed, no election, but a p50 of 0.6–1.6 s: not sustained |

At 100,000/s the three compaction threads, which the five nodes share here, were saturated in both builds,
so compaction is undercounted. The busiest shard loop used 60% of a core.

Four of the changes were later measured by themselves, in µs per commit over five replicas:

| Change | Gain | Method |
|---|---|---|
| Remembering request slots | 13 | One store in memory: applying takes 1.2 µs instead of 3.9 |
| Every second interval | 16, for 3 ms at the p50 | 60,000/s on separate machines |
| Followers apply every 128 KiB | about 4, against 32 KiB | The same |
| The log's first level | 11 | One log in memory: compaction takes 0.9 µs instead of 3.1 |

The two changes of threads and the log's own device were not. No part of JRaft was replaced: its own
threads are a small share.

A busy group now proposes twice per interval instead of in every second one, because the latency is worth
more than the CPU; see [commit-path.md](commit-path.md). The interval has since become 2 ms at every rate; see [leader-thread.md](leader-thread.md).
