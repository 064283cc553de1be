# Leaders of a calm home share a node

## Problem

With a shared log writer and one loop for datagrams and shards, a commit still took 9.3 context switches
at 3,000/s. Four leaders on four nodes share nothing: each has its own datagrams from every gateway, its
own timer, and its own packets to the followers, which arrive too far apart to share most syncs.

## Options

| Option | Result |
|---|---|
| Spread leaders | 953 µs and 9.3 switches on the index nodes per upload; see [index-threads.md](index-threads.md) for the method |
| One shard | Cheapest, but it cannot be split, and ends near 30,000/s |
| **One node for all leaders of a calm home of up to four shards** | 626 µs and 4.6 switches |

[commit-path.md](commit-path.md) had found no gain in this. Each group then had its own threads, so
gathered leaders shared nothing either.

The first version gathered up to four leaders per node in any home. With ten shards, two of five nodes
then never led, which `WrongClockIT` relies on. Such a home is built for a load that needs them all.

## The signal

CPU time depends on the placement: spread leaders need more for the same requests, so a home that had
spread once would never gather again. The sum of requests does not. Listings, inline bytes and reads from
disk count as several, because gathered leaders also share a merging thread, a network interface, a disk
and a block cache.

The first version counted a lookup's waiting time in place of its reads from disk. A cold cluster on a busy
machine then spread its leaders during the warm-up, which made it slower still.

## Costs

- A failure of that node stops all four shards for one election, where it used to stop one. A failure of
  any other node stops none.
- A burst needs about 10 s to spread them: two reports, and three transfers 3 s apart.
- Release 0.3.0 hands such leaderships back, so gathering waits for feature version 4.
