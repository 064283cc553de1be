# Which copy is the bucket after a rollback

## Problem

A restore rolls the shards back, but not the map. After [a move or failover since the backup](../bugs/restore-after-a-failover-emptied-the-bucket.md), the map names a primary that the disks lack.

## How a shard notices

These were compared on paper; only the last was built.

| Option | Outcome |
|---|---|
| Attach every standby again after a forced resume | The backfill of an empty primary would sweep the only full copy. |
| A promotion that is logged during a forced resume is suspect | A home that resumes without the map's leader logs it later, unnoticed. |
| The map keeps the handover's log position or sequence for each shard | Up to 1 KB for each bucket that ever moved, in a map of 4 MiB. With sequences, only some shards of a restored home would notice. |
| **Every shard logs the attempt before the swap** | One number. A shard that meets `failover_generation` with a lower generation has missed that failover, in either role. The standby logs the attempt while the primary closes, so no round trip is added. |

A marked primary serves no client and feeds no standby. A marked standby refuses a stream without a backfill. The mark keeps what the copy was before.
A failover by 0.4.0 has no such number, so the map's leader gives it the bucket's present generation. A needless mark then costs a short pause and a backfill of rows.

## What the map's leader does

Leaving the empty primary open, and having `recover` copy the objects over, would have answered 404 meanwhile. It also fails for a bucket that has moved back to the same home.
So the leader compares the primary, the standby and the removed copies that are not closed yet:

1. The copy that was a primary in the latest generation wins, and otherwise the latest standby with rows, where a seeded one precedes one in a backfill. If only some shards of the primary are marked, it stays, since the others take writes.
2. Another copy with rows is frozen, unless the winner was a complete primary and that copy followed it in no later generation. `lost-writes` and `recover` then apply,
   but what only an older copy has is `UNKNOWN`.
3. A removed copy from which a rolled-back primary awaits bytes becomes its leaving standby again.
4. If the primary's home is lost and it has no standby, a removed copy that was restored as a primary takes over. One that was a standby becomes that again.

A shard begins to purge a removed copy only once every shard of the primary answers that it is unmarked.

## Wrong guesses

An independent test by a model found three in the first version. `RestoredCopiesSimulationTest` and `CopyRolesTest` cover them.

- A backup can contain a mark. An old reconciliation cleared it although the shard had missed a further failover, and so opened an outdated primary. Each missed failover now renews the mark.
- Every version that only a frozen copy had counted as recoverable. If that copy was the older one, `recover` revived what clients had deleted.
- The map's primary can be a purged copy in the restored backup, and became a standby that refused every batch. The bucket now gets a new standby.

## Not covered

- [A restore by release 0.4.0](../bugs/upgrade-trusted-a-restored-standby.md), which purges a former copy at once.
