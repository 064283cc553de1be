# A deposed leader made a creation the last Kafka record of a deleted key

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A shard's leader paused for 4 s under puts and deletes. After eight pauses, 112 of 7,161 deleted keys had the records Put, Delete, Put.

**Cause.** The resumed node sent its page after its successor had sent that page and later ones. The producer had no `transactional.id`, so the brokers could not tell the two apart.

**Fix.** Each shard's leader has its own transactional producer per target, and confirms its term after it has opened one.
[The decision](../decisions/kafka-fencing.md) has the options, the cost and the limits.

**Test.** `KafkaFencingIT`. `EventsIT` covers a broker without transactions. With transactions enabled on its broker, the tester's script found no stale record among 14,742 deleted keys.

## Three leads of the same tester

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An event that Kafka refused in a former home stopped the new home's queue until it was discarded. | The former home reported the generation of its first row, refused or not. | It reports that of the first row without an answer. | `FailoverSimulationTest.eventThatKafkaRefusesInAFormerHomeDelaysNoLaterOne` |
| After a rule was removed and added again, new events overtook those of a former home, and the loss of that home was not reported. | The list of former homes was removed with the subscriber, although its queues remain. | A bucket with a standby or a former home keeps the list in `removed_subscribers`, from feature version 5. | `FailoverSimulationTest.kafkaKeepsTheOrderOfRulesThatAreRemovedAndAddedAgain` |
| `thumbnails.py` kept a clip's thumbnail when a file that is no video replaced the clip. | It returned early. | It deletes the thumbnail, and then checks that the key is unchanged. | `client-tests/run thumbnail_recipe` |
