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

## Result

One run of seed 1, with 24 nodes in each region and 60 shards. All of it is simulated.

| Virtual time | Event | Pending | Link in the last 300 s | Heap without rows |
|---|---|---|---|---|
| 300 s | | 586 GB | 97.3% | 65 MB |
| 1,080 s | A nearby node with 261 GB is destroyed, and repaired by 1,200 s | | 98.5% | |
| 2,160 s | A home node with 328 GB is destroyed, and repaired by 3,600 s | | 98.5% | |
| 2,880 s | All leaders are replaced | | 98.5% | |
| 3,600 s | The burst ends | 6,876 GB | 98.5% | 250 MB |
| 5,400 s | Two nearby nodes with 1,206 GB are destroyed, and repaired by 6,000 s | 4,684 GB | 98.5% | 220 MB |
| 9,241 s | All 11.25 TB are home | 0 | | |

The link carried 1.011 bytes per uploaded byte, so the payload had 97.4% of it. `fsck` was clean, the nearby disks were empty, and the home held exactly three times the uploads.
The drain of 94 minutes misses a target of 90, which is 6.75 TB at all of the link.

**Memory is not flat.** The heap figure covers all 48 nodes and the model's own table of replicas, and varies by up to 90 MB between samples. A class histogram at about 2,900 s showed what grows in production code:
each holder's `PlacementRecord` of a pending extent, about 0.7 KB, which is 4 MB a node at the peak, and the leaders' bounded task queues. That was left alone.

**The home's repair took 24 minutes for 328 GB,** or 10 MB/s a node. The drain's bursts queue on the model's disks, so the throttle stays near its floor while the link is full.
