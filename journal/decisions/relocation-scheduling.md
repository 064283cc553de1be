# Who decides what to copy next

## Problem

The backlog lives in several shards, and any of hundreds of storage nodes can do the copying. The
drain must go oldest first and fill the link, a node's repair must spread over many nodes, and an
idle cluster must cost nothing. An outage must not cause retries in proportion to the backlog.

## Options

| Option | Why not |
|---|---|
| Workers poll every shard | Nodes times shards calls per interval when idle, and each new extent waits for the interval. |
| Workers hold a long poll on every shard | The same number of parked calls, all lost at each change of leader. |
| The leader pushes leased tasks | It must log the lease before it knows that the worker has room, so a busy cluster logs and revokes in a loop. No shard sees the other shards' older tasks. |
| **Hint, then pull** | Chosen. |

These were compared on paper; only the last was built. A leader sends an unlogged hint with the rank
of its first task. A worker keeps one rank per shard and source region, and pulls from the lowest
when it has room. That orders the drain across shards without coordination, and a lost hint costs
one 250 ms tick.

The leader's queue in memory is only a cache of extent ids. The task is derived again from the row
and node health when a worker asks, so a node that returned, or an extent that was deleted, cancels
its task without any bookkeeping.

## Leases without log entries

Sessions and task leases are renewed in the leader's memory. Only grants and revocations are logged,
and a swap is checked against the lease id, so a new leader can start every timeout anew. Logging
renewals would add one entry per gateway thread every 2 s to an idle cluster.

## Deleting retired replicas

A durable queue of deletions would cost a second log entry per swap, and still miss the replica that
a paused worker creates after its lease has ended. Inventory is needed for that anyway. So the leader
deletes once, from memory, and inventory is the only guarantee.

## What went wrong

- **Opening a session.** Each attempt had a new token. On a loaded machine an attempt that had timed
  out arrived after its successor and expired it: one gateway went through five incarnations at
  start-up. All attempts until the first answer now share a token.
- **Rebalancing.** The first version asked each shard to move a number of bytes off each full node.
  The requests chose the same extents and did not see each other's targets. In the simulation (40
  extents, 10 nodes growing to 14) four nodes traded the same 8 replicas forever, while one stayed at
  31 and another at 16. Choosing the emptiest target at lease time did not end that. The leader now
  plans a whole round against one model of the load, and every move must improve it.
- **A lease blocked repair.** An extent has one lease, so one that was crossing a slow link stayed on
  its last copy until it arrived. Found by reading the code; the first fault tests passed because
  they opened the link before they waited for redundancy. Repair then revoked such a lease, and now
  [runs beside it](streaming-open-extents.md#a-coded-backlog-after-two-nearby-losses).
- **Repair ignored the headroom.** Disk reports leave it out, so a full region looked as if it had no
  node to repair onto. Repair now tries full disks, and the write decides.
- **A nearly full home region stalled.** Candidates were filtered by the replica size of the widest
  code, and the code then narrowed to their number, so its larger replicas did not fit. The choice
  now repeats until size and count agree.
- **All extents finished together.** Five workers each shared their window equally between two
  extents. Of a 1,398 MB backlog at 500 Mbps, 1,292 MB were still pending after 15 s at full rate,
  and then went in 9 s. With seven eighths of the window for the first transfer, 934 MB of 1,376 MB
  were pending after 14 s at full rate (one run each, loaded machine). The total rate is the same;
  nearby space comes back sooner. Fewer extents in flight would need a limit across workers, which
  was not built.
- **An urgent copy home** for ship-home-first buckets was built and removed: the gateway writes such
  uploads straight to the home region, which saves the seal, the lease and the nearby copies.

## Changes to the fault tests

- `NodeLossIT` first ran with a `repair_delay` of 3 s, and now with 10 s. It had not failed. It
  asserts that a woken worker leaves an extent's nodes unchanged, and on a starved machine a node
  that stalls for 3 s would rightly be repaired away. The longer delay leaves extents degraded for
  longer, and no assertion changed.
- The lost-region test was removed as a duplicate of `RegionOperationsIT`, and restored when a review
  showed that only it runs under load and checks the keys after the region's return.
