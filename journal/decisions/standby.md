# A standby that follows

## Problem

The loss of a home region lost every bucket there, and with it the pending bytes in other regions, whose keys nobody
knew any longer. A copy made by an S3 client lags by the time that its bytes take, and has other version ids.

## Options

| Option | Outcome |
|---|---|
| Mirror whole shards and their extents | Rejected on paper: recovery, inventory and the catalog would all change, and a move could not change the shard count. |
| Change rows that carry the object rows | Rejected: secrets and up to 10,000 parts would sit in the change log, outside the row whose deletion erases them. |
| The standby pulls | Designed first. It gives the completeness time for free, but needs idle polls and a second delivery loop beside the change log's. |
| The source pushes the current state of the changed versions | Chosen. A batch can be repeated, with any boundaries. |

## What pushing the current state needs

- **Order by snapshot, not by sequence.** A deposed leader's batch may have the right sequence and old content. Each
  position therefore also names the last change in its snapshot. With that check removed, the simulation reports a
  resurrected or outdated version (`StandbySimulationTest.catchesABatchFromAnOlderSnapshot`).
- **The key's newest version in every update.** If v1 replaces v0 and v2 replaces v1, the batch of the first change finds neither
  v0 nor v1. Without v2 the standby would lack a key that has always existed.
- **The source decides about divergence.** A standby cannot tell a late batch from before a resume from a source that has
  lost commits. It refuses both and returns its position; the source checks that in the same linearizable read that
  gives the next batch. So "frozen" is no stored state.
- **A sweep instead of tombstones.** After a gap, a backfill stamps each version with its attachment, and a paged sweep
  destroys the rest.

## Smaller choices

- Held releases have their own table, and keep their owner rows. Gating the shard's release queue would have held the
  releases of all buckets, and session recovery would have freed the ranges anyway, since it looks only for owner rows.
- The unit of copying is a put or a part, which is the scope of a secret. Extents are marked as encrypted, so plaintext from
  0.3.0 gets a local secret instead of a third kind of extent.
- Copiers are assigned by shard, without leases. A duplicate loses a compare-and-set and releases its ranges.

## Lost bytes of a standby

Another backfill would have needed no new call, but takes as long as seeding for one lost extent. Sending a flagged change through the stream would have put
extent ids into change rows. Instead the standby's leader exports the damaged versions from the primary, and logs that they are awaited again. That is safe
outside the stream: if the primary destroys a version meanwhile, it holds the ranges until the standby has destroyed it too. The command names its attachment, so
a failover in between refuses it. The repair takes the primary's secret, since either home may have encrypted plaintext.

## Copies

They first used the clients' read path: one call per object, through the regional cache, in the traffic class of large row batches. They are now background reads, and
those of one extent that start within 2 ms share a call. The window is one second of the copier's own rate. A fixed large one would let reads on a slow link time out
behind each other.

## Wrong guesses

- A key's head row holds its newest marker without the attachment, so the sweep destroyed every newest marker.
  `StandbyModelTest` found it in 36 of 40 seeds.
- A key's newest version first travelled without its parts, which its own change would bring. After a forced failover in between, it would have been
  unreadable and not listed as lost. The simulation's check of the usage counters found it (seed 2); the first guess, that the check ignored awaited bytes,
  was true but not the whole cause.
- The change log acknowledged "the next batch's first sequence minus 1". That is above the number of that change's held
  release, and above the standby's position, so it would have freed awaited bytes and reported a gap.
