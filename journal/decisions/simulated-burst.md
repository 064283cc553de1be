# The hour's burst in virtual time

## Problem

An hour at 25 Gbps into 10 Gbps is 11.25 TB. No machine at hand holds that, and the longest real burst lasted 75 s. What grows with the backlog was untested:
the leaders' queues, the inventory, the placement records, and repairs beside the drain.

## Options

| Option | Outcome |
|---|---|
| The seeded simulation with real bytes | It would hash, encrypt and copy 216 million objects. |
| A model of the copier | It would leave out the window and the hedged reads, which decide the drain's rate. |
| **The production copier on payloads of shared zeros** | Chosen. With three copies at home it never touches a byte. |

So there is no coding at home, no object row and no gateway: writers register, report and seal extents of 128 MiB. A disk is one queue of 500 MB/s that uploads do not load.
The link is one queue without loss or packet headers. Shards commit in 2 ms.

A fifth of the CPU time went to the scheduler's heap, which was full of cancelled timeouts. It now purges those, and keeps tasks that are due at once in a list.
The gain was not isolated.

