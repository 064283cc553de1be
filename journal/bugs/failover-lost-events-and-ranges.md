# What a failover forgot

| Trigger | Effect | Fix | Test |
|---|---|---|---|
| A failover during `notification-target reattach --backfill` | 808 of 9,000 events were never sent, and `status` was clean | The closed shards name their unfinished backfills, and the new home repeats those | `StandbyStreamsTest` |
| A failover while a target is detached, or before its former queue is | The warning vanished with the former home's subscription | A former primary keeps that row until the target is attached again | `FailoverSimulationTest` |
| A failback within 30 s | A multipart upload that had answered `NoSuchUpload` was listed and completed | An upload whose number is below the bucket's minimum does not exist | `StandbyStreamsTest` |
| A former primary is away for half the erase deadline | It detached its standby, and so released replaced bytes that the new primary awaited | No detachment without a fresh lease, or after the demotion | `ForcedFailoverSimulationTest` |
| A recovered version becomes current | A subscriber's last event still said that the key was deleted | It sends an event | `VersionImportsTest` |
| A forced failover during a backfill of events | None of the remaining events was sent | The standby's checkpoint names the backfills that the target has acknowledged, and the new home repeats the others | `ForcedFailoverSimulationTest` |

The fourth and the last were found by reading; the others on real processes. The fourth had stayed hidden because invariant I7 was switched off after a failover.
The first three share a cause: state of the former home that is not a version, and so is not in the stream.

For the last, repeating every backfill that the settings still request would have sent an event for each object of the bucket, even a year after the backfill. Clearing that
request in the map once it is done would have needed another periodic change of the map. A backfill counts as done only once acknowledged, since the queue is lost with the primary.
