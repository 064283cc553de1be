# The commit's share of an upload's wait

## Problem

At 60,000 uploads/s a commit may take about 7 ms beyond the round trip at the p50, and 13 ms at the
p99. At full size its mean waits added up to over 20 ms. The other targets are 120 µs of index CPU per
commit, and a ceiling of 150,000/s.

## Method

The program of `benchmarks/commit-cost.sh` on nine shared virtual machines of 8 cores: five index nodes
with four shards, and 48 gateways on four machines, 180 ms away. The gateways send only commits, without
admission control. Keys are new, and random unless stated. Latencies are ms beyond 180, as the mean of
the four machines' percentiles. CPU is that of all five index processes.

The earlier benchmark had twelve clients on TCP in one machine, ascending keys and runs of 8 s. It hid
QUIC, which costs 30 µs here, and compaction. Its figures are not comparable with these.

The hosts withheld up to 4 of a machine's 8 cores, changing every few seconds. CPU per thread is stable
to a few µs; a p99 is good only to a factor of two.

## Result

Three alternating runs each, 15 s at the highest rate and 6 s at the others. They precede the last fix
below and the two reverts.

| Commits/s | 0.1.0: p50; p99 | Now | 0.1.0: µs | Now |
|---|---|---|---|---|
| 3,000 | 6.6, 5.9, 7.4; 16, 25, 32 | 6.3, 8.0, 5.7; 15, 21, 16 | 1,656, 1,517, 1,402 | 1,305, 1,367, 1,127 |
| 30,000 | 13, 11, 24; 45, 29, 129 | 7.0, 8.0, 5.5; 21, 24, 14 | 331, 343, 322 | 262, 246, 265 |
| 60,000 | 40, 52, 79; 108, 2,140, 1,291 | 8.3, 8.0, 7.8; 30, 25, 21 | 248, 243, 248 | 167, 159, 173 |

One run of 0.1.0 failed 517 commits. Its CPU at 3,000/s includes 180 to 280 µs of compaction left from
the warm-up, so nothing was gained at that rate. The new runs end before the first compaction of rows,
which adds about 15 µs over two minutes. `0b684a1` had a p50 of 15 to 17 at 60,000/s on other machines, and
170 to 183 µs, of which compaction grew from 15 to 75.

With time-ordered keys, 60,000/s had a p50 of 7.1 to 9.4, a p99 of 24 to 29 and 135 to 151 µs in three runs.

**The p50 is near the roofline.** In the quietest phases it was 5.8 and 6.2: link 1.2, half an interval
1, replication 2.7, apply 0.5. Replication is one round trip between two machines (1.5) and a sync (0.4),
so all hand-overs in JRaft take under 1 ms, and neither it nor the log's file format was replaced.

**The p99 misses.** It was 16 to 18 in those phases, while a UDP echo had a p99 of 5 to 7 inside home and 4
to 7 across the link. The slowest 1% spend half to two thirds of their time in the index. There the p99 of
replication is 7 to 9, of the queue 4 and of apply 2 to 3. In sampled stalls of a shard's thread, of 16 to
33 ms, it ran for 5 to 10 ms and waited 5 to 19 ms for a core, on a machine that was half idle. Phases
with a flush or a compaction tend to have an index p99 of 15 to 24 instead of 11.

**CPU misses.** Of about 170 µs, the shards' threads take 62, QUIC 32, log syncs 24, Raft messages 23,
flushes 9 and parsing on followers 7. At 3,000/s nearly all is wake-ups and syncs: an entry costs 2 ms,
and a lone datagram with its reply 0.3 ms.

## Each change by itself

Switched inside one run at 60,000/s, twice for 5 s each, and compared by the affected threads and waits.

| Change | Latency | CPU per commit |
|---|---|---|
| A busy group proposes every 2 ms instead of 8, with eight entries in flight instead of two | p50 −4.5 | +33 µs |
| The same with 4 ms, not chosen | p50 −2.5 to −3.5 | +16 µs |
| Replies leave at once, and requests within 1 ms; both waited up to 2 ms | link p50 −1.3 | none; gateway +13 µs |
| Only the leader reads a new key's row, before the entry | p50 −2 to −4 | −29 and −48 µs |
| A shard's thread polls for frequent writes | none | −4 µs |
| Copies wait 25 ms for a datagram while nothing is lost (once, at 30,000/s) | none | 21% fewer datagrams; gateway −16 µs |

**New keys.** A follower cannot check the mark, so the leader must be certain. It marks no key that a
pending put or completion names, and none for the rest of a term in which a proposal's outcome is unknown:
a failed transfer returns the leadership within the same term. An overwrite now costs six reads instead of five.

**Row options.** With one read and five writes per commit, more files in the first level are worth it. One
store in memory, five million random keys, µs per commit and replica:

| Options | Read | Insert | Flush | Compaction |
|---|---|---|---|---|
| Memtables of 16 MiB, four files | 6.0 | 5.2 | 1.3 | 9.1 |
| Base level of 64 MiB | 6.2 | 5.2 | 1.3 | 8.4 |
| Universal compaction, which needs twice the space | 8.4 | 5.2 | 1.3 | 2.8 |
| **Four memtables of 8 MiB per flush, eight files, insert hints** | 8.0 | 4.0 | 1.4 | 3.4 |

The hints alone save 0.4 to 1 µs. ZSTD at level 1 saved nothing.

## Tried and dropped

| Attempt | Result |
|---|---|
| No interval | 8,000 entries/s; about 3 ms faster than 8 ms, as 2 ms is |
| All leaders on one node, so that entries share packets and syncs | Log and Raft CPU unchanged at 3,000/s |
| One shard | 592 µs at 3,000/s, but its thread ends near 30,000/s. A small cluster should choose it. |
| Entries every 8 ms at 3,000/s | −13% CPU for 4 ms |
| Two followers get their entries 16 ms late | −8 µs; replication +1.2 at the p50 and +3 at the p99 |
| No result row, as the bound for writing them in bulk | −12 µs. Not worth a new stored format. |
| Direct buffers for RocksDB's write batch | Nothing |
| Confirming reads with the next entry (committed, then reverted) | −2 µs beside 5% lookups, which took 1 ms longer |
| Not verifying the previous entry's CRC64 per follower (committed, then reverted) | 2% of a leader with entries of 8 ms, nothing with 2 ms |
| Flushes at different times on each replica; `SCHED_IDLE` for RocksDB's threads; short time slices for ours | Index p99 of 16 and 33; 42; 13, against 13 and 17 |
| Idle loops that keep the virtual CPUs awake | p50 +5 to +7 |

## Beyond the ceiling

A cold index that was offered 60,000/s needed a minute to recover, with elections and a full heap. Each
cause made a leader that was behind fall further behind. They were fixed together, so their gains are not
separated:

- Nothing bounded the pending writes. Now a replica holds 32,768.
- A node that read its datagrams 50 ms late got each message again over TCP.
- After a failover, hedges had no budget.
- Write ids collided in a hash map, and the cache of request slots was emptied at 65,536 slots.
- Netty runs timers and reads sockets only when its task queue is empty, or after a second. A stream of
  writes thus kept the timer of their own entry from firing: at 150,000/s one leader's queue wait was 418 ms,
  and is now 3 to 5 on each. The first version of the polling had the same fault.

| Commits/s, one run each | Time-ordered keys: p50; p99 | Random keys |
|---|---|---|
| 100,000 | 11; 31, at 125 µs | 20; 60, at 135 µs |
| 125,000 | 18; 107 | 226; 1% failed |
| 150,000 | 37; 2,372, and 0.4% failed | two thirds failed, with elections |

So **the ceiling misses**. The limit is each leader's one thread, at 20 to 25 µs per commit, while its
machine is half idle; a third of that is the read. Five shards helped little. Far beyond the ceiling the
index still collapses, and depends on the gateways' admission control. It cannot refuse a write for good
without logging it, so a refused write returns until its deadline.

## Failover

| Load | Leader's node | Failed | Longest wait beyond the round trip |
|---|---|---|---|
| 60,000 commits/s | paused for 4 s | 0 | 688, 763, 741 ms |
| 60,000 commits/s | killed | 0 | 851 ms |
| 16,000 uploads/s of 1 KB, `machines.sh` | paused for 5 s; killed | 0 | 621; 641 ms |

Before the fixes of resends and hedges, a kill that left one node with three of the four leaderships
failed 1,753 commits. The benchmark does not rebalance leaders, and that case was not repeated.
