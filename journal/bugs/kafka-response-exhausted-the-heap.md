# A Kafka target on a TLS or HTTP port ended one index node after another

**Found by** independent tests by a model, and by its reading of the client libraries' sources.

**Symptom.** With a target on a TLS listener and no `security.protocol`, three of five nodes with 512 MiB of heap exited with
`OutOfMemoryError` within about 10 s, and again after their restart.

**Cause.** Kafka's producer takes the first four bytes of a response for its size, and allocates that: 352 MB for a TLS alert, and 1.2 GB
for "HTTP". Its SASL authenticator does the same with a buffer of its own. The event stayed queued, so each new leader exited too.

**Fix.** `GuardedProducers` assembles the producer's network client with a limit of 1 MiB on both paths. A larger or unparsable response
closes the producer, and `status` names the cause. A probe before connecting was rejected, since it covers only the bootstrap addresses.

**The same review found more in both clients:**

| Fault | Fix |
|---|---|
| Records had the system clock's time, so a broker refused all records of a node whose clock was 2 hours ahead | They have the corrected time |
| The JAAS parser's message, which quotes a part of a malformed password, appeared in `status` | The message is replaced |
| Each waiting batch blocked for 5 s in turn, also after `add --replace` | They share one failure, and a closed client sends none |
| Each producer could keep 8 MiB of buffers, 800 MiB for 100 targets | The targets share 32 MiB |
| One failed record failed its whole batch | The failure names the acknowledged records |
| `compression.type=zip` was accepted | It is refused, as is an unknown `security.protocol` |
| A webhook used only its host's first address | It tries each |
| A webhook's response could be endless, and an error could quote it | They end at 1 MiB and 300 characters |

**Cost.** The code uses classes of `kafka-clients` that are no public API, so an upgrade of the library may need changes here; the tests
would fail. A topic can have about 20,000 partitions. With more than four Kafka targets, each producer's batches are smaller than 128 KiB.

**Tests.** `KafkaClientTest`, `WebhookClientTest`, and `EventsIT` for TLS and SASL with a real broker.
