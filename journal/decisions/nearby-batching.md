# Batching on the gateway

**Problem.** A nearby node's CPU follows its wake-ups, about 15 per upload of 20 KB. Connections
were spread evenly over four event loops, so each loop of five gateways saw an upload every 7 ms,
and sent three appends and a commit for it alone. Placement was random, so in the end every loop
was connected to every node.

## Each change's gain

Separate shared virtual machines: five gateways with storage (8 cores, four loops), one more storage
node, and five home nodes, 180 ms away. One warm build had a temporary switch for each change, and
ran the variants in turn, 9 s each, three times. CPU is that of the nearby servers' threads without
the compilers, and includes sending the copy home. The storage role had its own thread.

| 20 KB at 3,000/s; each row adds to the one above | µs per upload | Wake-ups | Messages per upload | Mean sync wait, ms |
|---|---|---|---|---|
| Before | 1,286, 1,414, 1,419 | 15.8 | 3.0 | 6.5, 6.8, 11.5 |
| Small uploads on few loops | 1,140, 1,207, 1,184 | 14.2 | 3.0 | 5.1, 5.9, 6.0 |
| One batch in flight | 998, 1,002, 1,004 | 11.2 | 1.1 | 8.0, 8.8, 8.6 |
| Inbound connections on the storage thread | 900, 962, 880 | 10.6 | 1.2 | 6.3, 7.7, 6.4 |
| Instead of one batch in flight: a timer of 4 ms | 971, 1,003, 915 | 10.4 | 1.2 | 6.5, 7.3, 7.2 |
| Instead: a timer of 8 ms | 818, 828, 819 | 8.3 | 0.8 | 8.4, 9.0, 8.2 |

With 2 KB at 12,000/s, the first three changes and a 6 ms hedge took 494, 503 and 515 µs to 289, 330
and 296. The home region's CPU stayed at 1.1 to 1.3 ms in every variant at 20 KB, and is now the
larger part.

A batch is one ordinary append of adjacent ranges, so it needs no new message and older storage
nodes accept it. Its uploads are acknowledged together, so their commits share a write as well.

The timer of 8 ms saves another tenth, but may add all of its 8 ms to an upload whose target is 25.
It is available as `gateway.append_interval`. A timer of 1 ms has since replaced the one batch in
flight ([nearby-latency.md](nearby-latency.md)).

## What did not work

- **Batching alone gained nothing.** On one loaded machine at 2,000/s it took 1,548 µs twice, against
  1,491 and 1,585 without: a loop rarely had two uploads at once. The loops had to be filled first.
- **Handing all appends to one loop** was not built. It adds two wake-ups per upload, leaves commits
  unbatched, and limits a gateway to the bytes that one core encrypts.
- The first balancer judged a loop by the load it had just assigned to it, and sent connections back
  to a loop that was busy with other work.

A loop's load is its thread's CPU time. A loop that waits for a core shows little of it, so a task
delay of 10 ms also counts as overload. Only small uploads are gathered: a connection cannot move
during a request, and four long transfers that arrive together would share one core to their end.

The price of the third change is that one thread decrypts all uploads of up to 1 MiB that a node
receives. Its ceiling was not measured.

## Peers

Rendezvous hashing would bound the peers too, but gives a node 8 ± 3 writers. Evenly spaced windows
on a ring give each exactly 8 (`PeerSelectionTest`, up to 300 nodes). The regions measured above are
too small to show a gain; no larger one was run.

## What remains

Of the 900 µs, the event loops, the storage and copy threads and QUIC take 360. The rest is outside
them. In a local profile the largest such part was the disk threads, with 0.8 journal syncs per upload.
