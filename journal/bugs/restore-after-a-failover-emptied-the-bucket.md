# A restore from before a failover emptied the bucket

**Found by** an independent test by a model, which followed the manual's backup and restore on processes of 0.4.0.

| Between backup and restore | How it showed |
|---|---|
| `bucket move` | 100 of 100 objects gave `NoSuchKey`, the restored rows were purged, and `fsck` was clean |
| `standby add` and `failover` | The same answers, from a primary whose full standby was `FOLLOWING` |
| The same, and a failback | The empty standby was `FOLLOWING`, and the next planned failover lost every object |

**Cause.** The map survives a restore in the other regions. It named a primary, a stream without a backfill and a removed copy, all of which were right only
in the history that the shards had lost. The shards followed it without a check.

**Fix.** A shard now knows whether it had a part in the bucket's last failover, and the map's leader points the bucket back at its most complete copy.
[The decision](../decisions/copies-after-a-rollback.md) has the rules.

**Cost.** Such a bucket answers 503 until all homes with a copy of it answer or are removed. A removed copy's purge begins only once the primary answers. The map's leader
sends one query a second to each shard of a home with a bucket that has ever failed over. It needs feature version 5.

**Test.** `RestoredCopiesSimulationTest`.
