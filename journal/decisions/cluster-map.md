# The cluster map is a compare-and-set register

## Problem

Buckets, keys, nodes and shard placement live in one five-voter group, and about fifteen kinds of
change act on them. A change that is stuck in a partition must not be ordered after a later one (I3):
a late `PutBucketPolicy` after a `DeleteBucketPolicy` would make a bucket public again. The map must
also survive a forced resume, which can lose committed entries that other nodes have already seen.

## Options

These were compared on paper; only the second was built.

| | One command per kind of change | Replace the whole map by compare-and-set |
|---|---|---|
| Replicated logic | fifteen messages and transitions, which every release must apply alike | one comparison of versions |
| A late proposal | needs a fence per bucket and per key | fails, because any later change moved the version |
| Round trips | 1 | 2: a linearizable read, then the proposal |
| Bytes per change | tens | the whole map, which is limited to 4 MiB |
| Concurrent changes | ordered by the leader | retried; a node batches its own |

Changes are rare and no upload waits for them, so the register won. A change is a Java function on
the latest map. The map keeps the ids of its last 256 changes, which tells a retry from a conflict.
In the simulation, 70 concurrent creations of 7 names from 10 nodes, with duplicated messages, create
each name once (`BucketTest`).

## Consequences

- **Bootstrap and forced resume are the same step** (bootstrap has since moved to [founding](founding.md)). A leader whose own persisted copy is newer than
  its group's state logs that copy. At the first start that is the initial map; after a forced resume
  it restores the changes that any reachable node had seen, revocations included.
- **Bucket ids are random 63-bit numbers.** A counter could repeat after a forced resume.
- **A group is marked as established once it has had a leader.** From then on it refuses to start
  from an empty log, and at most two of its voters are replaced at a time, only while it has a leader.
- **Online operations keep no state of their own.** Each is an idempotent step that reads the map and
  the shards' counters, so any node resumes it and there is no coordinator to fail over.

## Measurements

Local cluster of 15 nodes on 8 cores of a shared machine with a load average above 50:

| | |
|---|---|
| Revoke a key through a home node, until every shard has logged it (4 runs) | 68 to 80 ms |
| The same through a node 180 ms away (4 runs) | 1.27 to 1.36 s: seven round trips |
| A change reaches all 15 nodes, by gossip on heartbeats (5 runs, polled every 0.2 s) | 1.1 to 1.6 s |

The admin client tries home nodes first, so the slow path was left as it is.

## What went wrong

- `region remove` never finished in its first run on real processes. The gateways of a draining
  region kept their registered, unused extents, and those count as replicas on its nodes. A region
  that is not active now has no writable nodes, which drops them.
- The minimum map version covers only requests that reach a shard. A review found that a revoked key
  could still change a bucket's policy through a gateway whose map lagged. Bucket changes now check
  the key again against a linearizable read.
- A removed node refuses to start, which stopped the whole local cluster at its next start.
  `homeward dev` now reads the newest stored map and skips such nodes.
