# The threads of a commit and a lookup

## Problem

At 3,000 uploads/s the five index nodes took 1,027 µs and 14.7 context switches per upload. No method
stood out. A commit woke the QUIC thread, its shard, three JRaft threads per group, the thread of Raft
messages, and a log thread per group on all five nodes, and passed three timers. A lookup added a read
thread, and four more hand-overs for its locations.

## Method

The 13 nodes of `upload-cost.sh` on 12 cores, after 35 s of warm-up. Per-thread CPU time and switches are
from `schedstat`, over 6 s, without the compiler's threads. The other 20 cores ran builds at a load average
of 60 to 90, and each cell is one run. So the switches are good to about 10% and the CPU time to 20%. No
tail latency of these runs means anything. The index nodes' sums include about 170 µs of storage work at
3,000/s.

## Steps

Per upload, on all five index nodes:

| Step, cumulative | 20 KB at 3,000/s: µs; switches | 1 KB at 10,000/s |
|---|---|---|
| Before | 1,027; 14.7 | 385; 5.4 |
| One log writer, JRaft's queues without threads, lazy followers | 878; 10.7 | 320; 3.3 |
| Leaders on the datagrams' loop, and no timers on the way in | 953; 9.3 | 349; 3.1 |
| [Gathered leaders](gathered-leaders.md) | 626; 4.6 | 277; 2.6 |

The last two rows ran with frame pointers and under `perf`. The second step by itself gained only switches.
It is what lets gathered leaders share a wake-up.

A HEAD from another region at 10,000/s now takes 147 µs and 1.4 switches on the index nodes, and 263 µs on
the gateways. Release 0.3.0 took 900 µs and 9 switches in all, on a quiet machine.

**JRaft's queues.** Each of its three disruptors keeps its events and its handler, but gets a ring buffer
whose wait strategy calls us instead of waking a thread. The log writer looks at the appends that wait in
all groups, writes them with one sync, and then runs JRaft's handlers, which find their entries written.
This needs private fields; a renamed one fails every start. A fork of JRaft's log manager would have been
larger, and its handling of conflicts and truncation would have become ours.

**Lazy followers.** [commit-path.md](commit-path.md) had dropped them, at −8 µs for +3 ms at the p99. That
version delayed two fixed followers and still sent every entry by itself. Now the delayed requests merge
into one, and the choice follows the latency, so a follower that is late is replaced by the next batch.
The wire format is unchanged: frames of one pass already share a TLS record, so a new message for all
groups would save only their headers.

**Movable schedulers.** One thread for all shards is cheapest, but ends near 15,000 commits/s. So a shard's
scheduler moves between loops. Followers never share the leaders' loop, since they apply up to 128 KiB at once.
The first limit, 0.7 cores in one sample, separated the loops for good at 10,000/s on the busy machine.

## The index alone

`commit-cost.sh 10000:8 30000:14 3000:6 10000:6 30000:6 60000:6` on the same 12 cores, with twelve gateways that send
each commit by itself. Cores of all five nodes; p50 and p99 in ms. The former code ran twice, and the new once per placement.

| Commits/s | Before | Now, spread | Now, gathered |
|---|---|---|---|
| 10,000 | 3.6; 5.1; 22 and 4.2; 6.4; 31 | 3.4; 4.3; 10 | 2.0; 4.7; 8 |
| 30,000 | 5.6; 11; 69, and a run with 6,480 failures | 5.8; 4.9; 19 | 5.0; 4.2; 58 |
| 60,000 | p99 2,707, and a run with 210,137 failures | 8.4; 290; 952 | 7.7; 20; 72 |

Gateways and index together saturate the 12 cores at 60,000/s, and the machine's load fell between the runs. So the
table shows little but the CPU time: spread leaders have gained almost none. Gathered ones win even above the rate at
which a home spreads them, but their datagrams' loop takes 0.8 cores from 30,000/s on.

RocksDB's flushes took 0.6 to 0.7 cores in the phase after a burst, in all variants. Their share of the tail was
not separated from the machine's noise, and their options are unchanged.

## What remains

Of about 420 µs per commit at 3,000/s, by `perf`:

| Part | µs | Of which |
|---|---|---|
| Log writer | 107 | RocksDB and `fdatasync` 37; checks that the log's files still exist 20 |
| Raft messages | 105 | JRaft's handlers about 30, a third of that CRC64; the rest is TLS, TCP and RPC |
| Leaders' loop | 120 | QUIC 30, apply 31, parsing and checks 25 |
| Followers' parsing and apply | 90 | |

So JRaft itself costs about 45 µs, with its queues' handlers, and replacing it would gain a tenth. The first two rows are
per round, not per commit: 250 rounds a second cost about 2.5 ms each. Batches that form without a timer
would take about 700 rounds, which saves 1.5 ms of latency for about 400 µs per upload. By that estimate
`consensus.batch_interval` stays.

On the gateway, a lone lookup's datagrams cost about 50 µs. The former timer of 1 ms would halve their
number at 2,000 lookups/s per gateway, but its wake-ups cost as much as they save.

Datagrams on the gateway's first loop were compared with a thread of their own once, at 10,000 HEADs/s: 156
against 202 µs of the gateways' loops. Other work overloaded the cores in both runs, so this only suggests the direction.

An idle cluster fell from 0.54 to 0.42 cores by this method, and misses its target of 0.25. Raft's threads take
0.07 of that. A tick of heartbeats wakes about as few threads as it can, but each wake-up runs cold code.

Not built: followers that sync on the loop that reads the entries. It saves two wake-ups per round, but a
hung disk would stop the heartbeats.
