# A commit's path through a loaded index

## Problem

At full size a commit took 9 to 10 ms in the index, against 3.3 for an echo and a sync. In a later run, with a loaded network and up
to four stolen cores of eight, the means were 3.7 in the queue, 9.3 for replication and 5.1 for applying. A leader's own thread took 48 µs
per commit, or 0.7 cores. On a slower machine it saturated, and commits waited over 200 ms for seconds.

## Where the time goes

At 30,000 commits/s in `commit-cost.sh`, on tmpfs and 12 cores of a busy machine, before any change:

| Wait, ms | p50 | p99 | For what |
|---|---|---|---|
| Queue | 1.8 | 4.1 | The interval |
| Replication | 0.9 | 5.4 | Five wake-ups in a row, and the later of two chosen followers |
| Apply | 0.3 | 2.4 | Two thirds of it is RocksDB's write |

Of 178 µs per commit, the leaders' loops took 73: QUIC and its sockets 29, the read of the key 10, RocksDB's write 10, the state machine 4, and
parsing, proposing and replying 10. Raft messages took 35, of which JRaft's bytewise CRC64 about 6. Followers took 36, the log 19, and flushes and compactions 12.
The leader's log was already synced in parallel with replication. No periodic scan or command of the catalog stood out in a real cluster's profile.

## Each change by itself

Variants were switched inside one run, for 4 or 5 s each. "Quiet" is the 13 nodes of `upload-cost.sh` on a machine of their own, with the mean of a gateway's wait for a commit.
Its host withheld cores in five of six runs, so one run at 30,000/s of 1 KB and one at 10,000/s of 20 KB remain. A tail on the busy machine is good to a factor of two.

| Change | Latency, ms | CPU per commit |
|---|---|---|
| **The follower's log thread reads the entries** from their own connection, and sends the response | Replication −0.15 at the p50. Quiet: −0.6 at 30,000/s, −0.3 at 10,000/s. | −3 µs. Quiet: 0 and −34. |
| **An interval of 2 ms** at every rate; it was 4 below 16,000/s | At 10,000/s, −1.4 at the p50 and −1 to −3 at the p99. Quiet: −1.3. | **+27 to +38 µs at 10,000/s.** Quiet: +51. |
| **All followers are eager** while the majority takes 2 to 40 ms | With each process stopped at random for 13% of the time, replication's p50 of 3.0, 1.6, 1.4 became 1.2, 0.8, 1.0, and its p99 of 16, 14, 10 became 10, 7, 8 | +16 µs at 20,000/s, while it applies |
| **A leader's rows are written by another thread,** 200 commits at a time | Apply's p50 went from 0.9 to 0.65 and to 1.05 in two pairs, and from 1.2 to 0.6 with random keys. Quiet: none at 10,000/s. | 1 to 4 µs less on the leader's thread, but no less in all |
| CRC64 by eight bytes; the schema check caches a field's type | Not measured | Not measured; they took about 6 and 0.4 µs |
| A saturated leader thread counts as slow, and its shard moves | **Undone:** it [misfired after an election at the peak](peak-runs.md#faults-in-the-burst) | |
| **One compaction at a time** per node, unless a store is far behind | At 45,000/s the index's p99 was 7.5 while all shards compacted, and 6.3 to 7.3 otherwise. Not compared with no limit. | |

The log thread blocks on the disk, which had ruled out this design in [index-threads.md](index-threads.md). Heartbeats and probes therefore stay on their connection.
Followers write their rows themselves: with another thread on all five replicas, the writes took about 14 µs instead of 12.
The upper limit of 40 ms for eager followers followed a guess that they harm a starved leader. Further runs showed that difference to be noise.

All but the last change ran at full size, with changes to other parts, in turn with 0.4.0 on the same machines. In the burst, one run each:

| Mean, ms | 0.4.0 | Then |
|---|---|---|
| Queue | 3.4 | 2.2 |
| Replication | 8.3 | 7.1 |
| Apply | 4.2 | 2.7 |

The shards' threads still took 5.7 cores, and the threads of Raft messages and logs 2.7 instead of 2.3. **So the index gained time, and no CPU.**
The p99 of that run came from one episode of 8 s, in which all four shards compacted together on up to 2.7 cores of each node, and applying took up to 100 ms. That led to the last change.

In the one run without stolen cores, uploads of 1 KB at 30,000/s had a p99 of +21 ms, and none failed. With some stolen, they had +48, and 20 KB at 10,000/s had +17.
With a quarter of the cores withheld, 1% failed. These runs mixed the variants.

## Tried and dropped

| Attempt | Result |
|---|---|
| An interval of 1 ms | −0.75 ms for +50 to +75 µs at 10,000/s; −0.6 for +38 at 30,000/s. Batches clocked by completions would be as frequent on a fast disk, so they were not built. |
| One further eager follower instead of two | Most of the gain at the p99, and about half at the p50 |
| Time slices of 0.2 or 0.3 ms for the index's threads, or for all event loops | Replication's p99 3 instead of 4.5 on the busy machine, at 30,000/s only; quiet: nothing |
| 32 datagrams per read instead of 256 | Quiet: −0.4 and 0, within the noise |
| Leaders always on their own threads | Quiet: −0.2, within the noise; +55 µs on the busy machine |

RocksDB's options, on one store in memory with 2.4 million time-ordered keys, in µs per commit and replica:

| Options | Read | Insert | Flush | Compaction | Bytes |
|---|---|---|---|---|---|
| **Present** | 3.1 | 3.2 | 1.3 | 3.2 | 91 |
| LZ4 in the last level | 2.9 | 2.9 | 1.3 | 2.3 | 105 |
| Blocks of 16 KiB | 3.2 | 3.3 | 1.2 | 2.7 | 81 |
| Files cut between tables, and a base level of 32 MiB | 1.8 | 3.1 | 1.2 | 3.0 | 94 |
| The same with random keys, against 4.6, 4.7, 1.4 and 4.2 | 3.9 | 4.7 | 1.6 | 7.1 | 111 |

## What stands in the way

- **A leader's thread ends near 18,000 commits/s** on the shared machines. Its largest part is the read of the key, a third. Reading 25 keys at once
  took 1.9 µs each instead of 3.1, but needs writes to wait for each other before they are ordered, and was not built. More shards spread the work.
- **Replication follows the network.** It took 7 ms beside bare echoes of several ms and a sync of 0.9.
- **A lone commit costs a gateway about 130 µs,** of which 100 are its two datagrams and their wake-ups. Only a delay would let commits share them.
- **A shared loop can saturate unnoticed.** `ShardThreads` sees its CPU time and its tasks' time, but not the time that datagram handlers wait for a core.
  At a load average above 100, one run of 15,000 commits/s per leader failed commits for some seconds at 0.6 cores before the loops separated. The cause was not confirmed.
