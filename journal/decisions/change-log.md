# The change log and events

## Problem

Transcoders had to poll listings, which missed most uploads that were overwritten or deleted soon. Events and a standby both
need every committed change at least once, and neither may delay an upload.

## One queue per subscriber

The first design had one log per bucket, with a cursor per subscriber and trimming behind the slowest. It was dropped before it was built:

- A target that is down, and whose filter has selected one event, would hold every row of the busy targets. It would reach the byte
  limit through their traffic.
- Rules must be evaluated at the commit. Evaluated at the delivery, a changed prefix loses the backlog under the old one, and invents
  events under the new one. So a shared row would need a list of its subscribers anyway.
- An event's row and a standby's row have nothing in common but the key.

The price is one row for each subscriber that wants a change. Releases already had a queue per receiver, so both now use `OutboxDelivery`.

The leader logs detachments, instead of the state machine deciding them. One mechanism then covers bytes and age, and the limit is a
node's setting that replicas need not agree on. The byte limit covers all queues of a shard, since a limit for each would not protect the disk.

## Delivery

The window and the trimming that this file describes for events were replaced; see [event-delivery.md](event-delivery.md).

A failed batch keeps one of the slots for batches in flight, and is repeated alone. Going back to the cursor would let one event that a webhook
always refuses, such as a damaged clip, stop its shard. Now it holds back only the trimming.

Each target has its own thread and connections on each node, because Netty's name lookup and Kafka's `send` both block.
`java.net.http` was not tried. Kafka gets one batch at a time from each shard, which keeps a key's records in order.

## Measurements

`benchmarks/events.sh` with 1 KB objects, on a busy machine. At 1,500 uploads/s (one round), versioning and a webhook took 2.70 ms of CPU
per upload instead of 2.58, and the upload p99 was 17 ms higher. The events' p99 was 23 to 43 ms in six of seven intervals, and 171 ms in one.
In the first 15 s of a cold cluster they lagged by up to 7 s.

At 10,000 uploads/s, ten nodes and both clients overloaded their 12 cores even without events, so the targets for that rate are not met:

| Requests in flight per shard | Uploads/s, plain | With versions and events | CPU per upload | Worst event delay |
|---|---|---|---|---|
| 32, two rounds | 9,120 and 9,350 | 6,167 and 5,937 | 0.63 to 0.70 ms, against 0.96 to 1.06 | 18 s |
| 1,024, with pages of 1,024 rows, one round on a busier machine | 5,795 | 2,998 | 0.80 ms, against 1.56 | 6 s |

With 32, webhooks often got only 500 to 3,000 events/s under load, and over 10,000/s once it ended. Committed entries waited 35 to 44 ms to be
applied, against 10 to 13. The likely cause is the saturated loop of the gathered leaders, of which each refill of the window needs several
passes; no profile confirms that. The larger window was not adopted: it may have cost uploads, and it multiplies the attempts against a target
that is down.

### A window that adapts

The window now grows by one with each success while rows wait, up to 512, and returns to 32 at a failure; the failed requests beyond that go back into the queue. So a target
that is down gets no more attempts than before. With 200 ms per request, `EventDeliveryTest` delivers 6,000 events in 3 s, which the fixed window cannot. A change also waits
10 ms for others, which share its cursor and its hand-off to the target's thread. That gain was not measured by itself.

Five home nodes and both clients on four cores of a machine with a load average of 170, with the serial collector. These are microseconds of CPU per upload, without the compilers:

| Load | Bucket | All threads | Of these, the shards' loops and the target's thread | Events' p99, per 10 s |
|---|---|---|---|---|
| 1,500/s of 1 KB | Plain | 1,075 | 112 | |
| | Versioned | 1,016 | 124 | |
| | Versioned, with a webhook | 1,113 | 222 | 101 and 442 ms |
| 600/s of 20 KB | Plain | 2,087; 2,454 while profiled | 169; 196 | |
| | Versioned, with a webhook | 2,406; 2,447 | 381; 373 | 40 to 77 ms |

So both add about a tenth, and the webhook nearly all of it. In an overload in which uploads waited 6 s at the median, no event took over 1 s; the cold cluster's first events took up to 11 s.
The profile is flat: the HTTP client has 3.8% of the samples, writing and trimming the rows on five replicas 2.6%, and `OutboxDelivery` about 1%. Moving that to the target's thread
was therefore dropped. In a plain bucket, usage counters, settings and the check for subscribers have 0.8% of the samples. 10,000 uploads/s were not measured again.

### The lag at 10,000 uploads/s

On a quiet machine the events' p99 per 5 s ranged from 26 ms to 1.3 s, and versioning with a webhook cost 27 to 58% more CPU. The targets are 100 ms and 20%.
The runs below had five home nodes in memory, 1 KB uploads at home and a load average of 180 to 450. So only their counts, and the threads' times
from `schedstat`, mean anything.

**First guess: the pages.** After one full page, each further page of 256 rows waited for a round of heartbeats. In `EventDeliveryTest`, with 100 ms for that
round, 1,024 of a burst's 6,000 events had arrived when the test ended; now all have, because rows of the last 5 s are read locally. The limit was real, but it was not
the bottleneck: the quiet machine still showed 21 ms to 1.7 s with this change alone, and 17 to 33% more CPU.

**The bottleneck was the benchmark's receiver.** The JDK's HTTP server ran on one thread, at 60 to 100 µs per request. In two runs at 5,000 uploads/s that thread was running
or runnable for 16.3 and 14.6 of 16 s, while the lag grew to 8 and 4 s. At that cost 10,000 events/s fill most of a core even on a quiet machine. It now
runs on two Netty loops, at 40 µs per request in all. This changes the measurement, not the product: a slow webhook still builds a backlog, and should use `--batch-size`.

With the new receiver, one run on the quiet machine had a p99 of 19 to 88 ms in each 5 s, which meets the target. Whether it would without the first change was not measured.

**The CPU target is not shown to be met.** That run took 1.08 ms per upload against 1.06, but nothing had changed that would explain the fall from 17 to 33%.
In one profile at 4,000 uploads/s, these are the added shares of the nodes' samples without the compilers:

| Work | Share |
|---|---|
| A versioned put reads the object row and the head row on five replicas; in a plain bucket only the leader reads one row | 4.0% |
| The HTTP client, of which JSON is a quarter | 3.7% |
| Writing and trimming the change rows, without their share of the write to RocksDB | 2.7% |
| RocksDB's flushes and compactions | 16%, against 1% |

The last is uneven: it was 110 to 140 µs per upload in three intervals of 16 s with events, and near 0 in the others. A change row and its tombstone fill the write
buffer sooner, and a short run is charged for a whole flush or for none, which may explain the spread of 2 to 58%. Only runs of several minutes would give its mean.

| Option, none built | Why not |
|---|---|
| Trust the leader's mark of a new key in a versioned bucket too | It saves about 2%, or 4% if the leader also tracks pending deletes. A wrong mark would lose a version. |
| Skip the head row while the bucket has no delete marker | It helps only buckets in which nothing is ever deleted. |
| Keep change rows in memory, and rebuild them from the log | It removes the rows' writes and their flushes, but changes the stored format and the snapshots. |

## The sequencer

The first sequencer was the row's number from the shard's counter. The simulation broke it at its first seed with lost commits: a resume
skips a random distance, so when a second resume starts from the same state, its numbers can be below those of the lost commits, whose events
were already sent.

| Option | Why not |
|---|---|
| A floor from the clock in the counter | It changes what keeps version numbers unique, for the sake of an order |
| A prefix with the time of the last resume | Its order across a failover would depend on two homes' clocks |
| A prefix with the term's resume number | It can fall at a failover |
| The settings' generation, then the resume number, then the row's number | Chosen. It needs no clock and no state, and also rises when a bucket is created again. It has 42 digits. |

One case remains: two resumes from the same copy of the disks can get the same resume number. The second's sequencers can then be below the first's.

## A wrong guess

The change row of a new object read its first segment row, which the caller wrote only afterwards. The unit tests had put segmented objects
only before a subscription. The first multipart upload in the integration test stopped every replica of its shard. `applyObjectChange` now
writes the segments itself. No release could have a subscriber yet.

## The region in an event

The gateway's region would be free to record, but is wrong with ship-home-first, and for a backfill. So the row has the first extent's id, and
the leader looks it up when it sends the event, with a cache of one second. Without an answer in one second, it names the home.
