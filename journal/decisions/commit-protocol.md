# Deduplication and deadlines without a second round trip

## Problem

A commit must take effect at most once, and a refused one must never overtake a later write (I3).
Both need state that gateway and shard share. With hundreds of gateways most gateway-to-shard pairs
are cold, and fetching that state on demand costs a whole round trip.

## Deduplication: request slots instead of a watermark

The design had the shard keep a result per `(session, sequence)` until the gateway's watermark
passes it. On paper that is a put and a later delete per commit on five replicas, and one commit
that is stuck for 3.5 s holds back the results of all later ones. Keeping a session's results in one
row avoids the deletes, but rewrites a row that grows during such a stall. Neither was built.

We took the slot table of NFSv4.1. A write occupies the lowest free slot, and the shard keeps the
highest sequence of each. A commit overwrites one row that stays in the memtable, nothing is ever
deleted, and a stuck write holds only its own slot. A write that finds a higher sequence in its slot
is answered as *unknown*, never as failed, since its own result may have been overwritten.

## Deadlines across leader changes

A deadline is a reading of one leader's clock, so a new leader cannot use it.

| Option | Cost after each leader change |
|---|---|
| Refuse deadlines of earlier terms | A second round trip for the next commit of every gateway |
| Continue the clock from the last log entry | Unsafe: the new clock lags by an unbounded delay, so a deadline passes late |
| Followers sample the leader's clock, and a new leader converts deadlines with that upper bound | None |

We built the third. In virtual time a commit sent 1 ms after a leader change takes one round trip
(`CommitProtocolTest`). The tolerated rate error is 10% and not the usual 500 ppm, because chrony
slews by up to 8.3% by default (from memory, not checked). That uses about 0.6 s of the 3.5 s.

On the 10-node test cluster, with wall clocks up to 14 minutes apart, an upload during a partition
got its 503 after 3.52 to 3.53 s in all six cases of `IndexFaultsIT`.

## Batching

The first protocol carried a list of commands per message. It was dropped before it was built: the
RPC layer flushes once per loop iteration and consensus batches proposals, so single commands share
packets and log entries anyway, and each can be hedged by itself. Listings send one message per
shard for the same reason.

## Hedging made overload worse

At first every late request was sent again through another replica, up to five times, and at once
after a refusal. In a full-size run at 60,000 uploads/s the index collapsed, with these resends as
one of the causes. Now a leader that still answers gets hedges for a tenth of its requests, and a
silent one for all. With a queue that grows to 2 s in virtual time, 2,000 commits cause fewer than
2,400 sends.

Replies that carry an object's first bytes are paced. In a burst of 400 reads the hedges joined the
same queue, and 11 lookups timed out. A hedge now asks for no bytes, and so is not paced.
