# Events were lost or reordered around failovers and deletions, without a report

**Found by** an independent test by a model, on real processes.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a home was removed as lost, 100 queued events never arrived, and `status` was clean | Only the former home had the queues | A failover notes the former home in each subscriber. Once that is lost, the target is reported as detached until `reattach`. | `SubscribersTest` |
| After a planned failover, deleted clips had a creation as their last Kafka record | Both homes sent their queues at once | A Kafka queue sends a generation of the settings only once no former home has an earlier one | `FailoverSimulationTest` |
| The queued events of a deleted rule or bucket were discarded without a page | The subscription was deleted with its last row | It stays for the erase deadline, or until the target is removed | `EventDeliveryTest` |
| `standby recover` sent no event under a rule for forms or copies | It called every object without parts a put | Any rule for new objects selects it, as in a backfill | `VersionImportsTest` |
| A Kafka target kept a replaced client certificate | A producer reads its files once | One that has failed for 30 s is replaced | `KafkaClientTest` |
| `examples/thumbnails.py` kept the thumbnail of a replaced clip | The older clip's handler finished last | It checks the clip's ETag after its put. It also no longer acknowledges a killed ffmpeg. | None |

An automatic backfill after the loss of a home was rejected, since it would send an event for every object of the bucket. Waiting until the former queue is empty would deadlock after a failback, when each
home has events that are older than some of the other's.

**Cost.** The first four need feature version 5, and the first two a failover at that version. The loss of a former home is reported even if its queues were empty. After each change of a moved bucket's settings,
and each new leader, its Kafka events wait for one query of the former homes, or, if one is down, for that query's timeout after a forced failover and 10 s more otherwise.

**Not fixed.** Kafka's order is not kept if the former home returns later with its queue, or across the deletion and recreation of a bucket. The sequencers still order those events.
