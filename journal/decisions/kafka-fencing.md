# Fencing a deposed leader's Kafka producer

## Problem

A [paused leader sent old records after its successor's](../bugs/deposed-leader-sent-stale-kafka-records.md). A record can be delayed after any check in its sender,
so only the broker can refuse it. Release 0.4.0 needed one broker and the right to write the topic, and such setups must keep receiving events.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Confirm the leadership before each page | Leaves the time from the check to the broker, which includes up to 15 s of retries |
| Let the successor wait for the producer's timeout | Delays events by 15 s at each change of leader, and a pause has no limit |
| Let the deposed leader have the keys announced again | It may die first, and the events would match no change |
| One producer id per shard, with the term as its epoch | Needs no transactions, but the client library cannot set either, and an epoch has 15 bits |
| Always use transactions | The client's documentation names three brokers by default, and an authorized id. Other setups would lose their events after an upgrade. |
| **Transactions, unless the brokers deny them** | Chosen |

## Design

The transactional id is `homeward-CLUSTER-TARGET-SHARD`. `initTransactions` fences every earlier producer of an id, whichever leader it belongs to.
So a leader confirms its term with a quorum after that call and before its first record. Every successor's call then comes later.
A deposed leader that opens a producer costs its successor one repeated page.

A fenced producer appends nothing, so consumers need not use `read_committed`. Without it they also see the records of aborted transactions, which are repetitions.

Brokers deny transactions by an error, or by a timeout if they are too few for the transaction log. That timeout looks like an outage, in which an unfenced producer would be most harmful.
So it counts as a denial only if the topic has fewer than three replicas and this term has had no transaction. The leader then logs a warning, confirms its term before each page,
and tries again after 30 s, doubling up to 10 min. Each such attempt delays the shard's events by 5 s.

## Cost

- A producer, with its thread and connections, per target and led shard instead of per target. They divide the target's buffer, down to 64 KiB each.
- A commit per page. The waiting pages of a shard's buckets share it. Its marker takes an offset in each partition.
- A refused record aborts its transaction, which is halved until the record is alone.
- A partition that is down makes the page's other records repeat.
- After a crash, `read_committed` consumers wait until the successor has opened its producer, or for the transaction's timeout of 60 s.

One sender gave pages to one broker in its own JVM, with four partitions, for 4 s per figure. The machine's load average was about 180, so these are weak evidence.
A second run without transactions ended when a record for the newly created topic expired.

| Page | With transactions, two runs | Without, one run |
|---|---|---|
| 1 event | 23 and 31 ms | 12 ms |
| 1,024 events | 177 and 141 ms | 115 ms |

## What remains

- Without transactions, a pause between the check and the broker still reorders records.
- The homes of a bucket have different ids. A former home that is silent for 10 s is not awaited, and not fenced.
- A leader of release 0.4.0 is not fenced.
