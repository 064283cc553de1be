# Links, shards and event targets at their limits

## Pacing the calls of clients

**Problem.** [Commits and lookups with long keys or metadata collapsed a slow link](../bugs/large-metadata-collapsed-a-link.md). [Pacing them as reads](send-queues.md) had been undone.

| Part | Reason |
|---|---|
| The calls keep their `CONTROL` connections, and a bit of the call id marks them. | A lookup's caller cannot know the size of the response. Heartbeats, sessions and the catalog overtake them. |
| Only messages above 600 bytes are paced, datagrams included. | The path of usual uploads is unchanged. A key of 1 KB fits a datagram, which is sent twice. |
| They get the link first, and up to three quarters of a contended one. | Downloads cannot delay them, which ended the earlier attempt. |
| They are unlimited on a link that has had no queue for 10 s. | The pacer knows a link's capacity only as far as it has been used. |
| A drop is no signal for admission. | Small uploads of the same access key would be refused too. |
| A node's event loops share what they know of congestion. | Each alone has too few calls, and went on hedging. |

Runs of 20 s at three times the capacity of 15 Mbps, with all headers at their limits, one each:

| Attempt; each includes the earlier ones | PutObject | HeadObject | CopyObject | What remained |
|---|---|---|---|---|
| Unpaced | 12% | 8% | 0% | |
| Frames above 1,100 bytes are paced | 52% | 19% | | The datagrams of the requests and their hedges filled the other direction. |
| From 600 bytes, with shared congestion | 89% | 14% | 31% | The first probes needed a new connection, met a full queue, and took it for the path. A copy's two calls each waited for half of the deadline. |
| Idle links are probed once a second; calls wait for a quarter | 88% | 59% | 59% | No socket filled, so the rate stopped falling at a quarter of the assumed one. After 4 s the queue counted as the path. |
| Under calls, a delay above 60 ms lowers the rate without that floor, and counts as the path only after 15 s | 90% | 84% | | |

PutObject followed another load on the same link in the last three rows, so its capacity was known. HeadObject always met an unknown one.

**Rejected without a measurement.** A window in the index client would take a busy event loop for a full link, and cannot put small requests first, since it does not know
a response's size. A new traffic class would need a further connection from each event loop to each leader.

**Wrong guess.** Batch deletes and completions seemed to collapse too, at 0 to 24%. The load had reused five sets of keys and one upload. A write that arrives late behind
another write of its key is [sent again](abandoned-writes.md), so on a congested link a few hot keys double their own bytes. With distinct keys both reached 97%. That limit remains.

## Measurements

The aim: at three times the capacity of a link or a shard, no node exits, the excess gets `SlowDown`, goodput stays above 80%, and all is normal 5 s after the end.
Each row is one open-loop run with five nodes per region, on a shared machine at a load average of 100 to 400. Keys have 1,024 bytes, and headers and tags 10 KB.
No node exited. "After" is a third of the capacity, from 5 to 9 s after the end.

### A link

Capacity is the link's rate divided by a request's estimated bytes. Small uploads and reads, five per second each, all succeeded beside these loads. The runs of 20 s had drafts of the fix.

| Request | Mbps | Memory | Seconds | Goodput | The excess | After |
|---|---|---|---|---|---|---|
| PutObject | 15 | `server` | 60 | 90% | `SlowDown` | Normal |
| PutObject | 15 | `dev` | 20 | 90% | `SlowDown` | Normal |
| HeadObject | 15 | `server` | 60 | 91% | 503, which has no code here | Normal |
| HeadObject | 15 | `dev` | 20 | 84% | The same | Normal |
| PutObjectTagging | 10 | `dev` | 60 | 90% | 16 of 31,531 timed out | Normal |
| GetObject of 100 bytes | 15 | `dev` | 20 | 81% | 33 of 7,842 timed out | Normal |
| DeleteObject | 3 | `dev` | 20 | 83% | `SlowDown` | Normal |
| Completion of 10,000 parts, which home rejects | 10 | `dev` | 20 | 97% | `SlowDown` | Normal |
| CopyObject | 15 | `dev` | 20 | **59%** | `SlowDown` | Normal |
| Listing of 1,000 keys | 50 | `dev` | 60 | 98% | 10 of 630 timed out | **1 of 7 refused, and waits of 10 s** |
| DeleteObjects of 1,000 keys | 50 | `dev` | 60 | 96% of the keys; **107 of 1,092 whole** | `SlowDown` | **4 of 8 refused** |
| The same | 50 | `server` | 60 | 96%; **137 whole** | One timed out | **5 of 8 refused** |

- A copy's lookup and its commit cross the link in the same direction. The lookups of the excess alone take a quarter of it.
- Listings and batches were normal after most runs of 20 s. After 60 s they waited for up to 22 s, which fits admission's queue for clients with few connections. That was not traced.
- Each write of a batch is dropped by itself, so most batches fail for some keys.

### A shard

All five voters of the only shard shared one core, with `dev`'s memory. Capacity was measured in a closed loop just before. It rose during the runs, as the JVMs compiled, so the overload fell.

| Request | Offered per second | Goodput before the [window](../bugs/large-writes-collapsed-a-shard.md), 30 s | With it, 60 s | The excess | After |
|---|---|---|---|---|---|
| PutObject | 780 | 7% of 260 | 59 to 85% in the first 30 s, then more; 132% in all | `SlowDown`, also for 42% of the same key's small uploads | Normal |
| DeleteObjects | 11, then 22 | 12% | **74%** of the keys | 31 of 1,155 timed out | Normal |
| Listing | 146 | 142% | | 19 of 2,315 timed out | Normal |
| HeadObject | 6,200 | 138% | | 503 | Normal |

Not measured: a shard with `server`'s memory, the other kinds of request at a shard, and a link that loses packets when it is full. The pacer does not count the retransmissions of calls.

### 100 standbys

With 16 shards, 50 Mbps and objects of 60 KB that were written during a partition, the rows had caught up at the first sample, 16 s after the healing.

| | Memory | Idle traffic towards the standbys | Objects' bytes, as a share of the link |
|---|---|---|---|
| Polls for checkpoints in two datagrams | `dev` | 2.15 Mbps | 86% |
| **Once, over TCP** | `server` | 1.14 Mbps | 93% |

The polls explain two points. In the first run the pacer also sent 4% more than the objects' bytes, which was not traced.

### 100 event targets

One bucket had a healthy webhook, and nine each of eleven faulty targets. Webhooks took 25 s, answered 400 or 503, hung, refused connections or sent another protocol; Kafka brokers did the last three.
It got 50 uploads per second, for 120 s with `dev`'s memory and for 40 s with `server`'s.

All uploads succeeded, with an unchanged median of 60 ms. The healthy target got every event, within 1.1 s. The busiest node's heap grew from about 30 to 53 MB, and its threads by 120, and both then stayed level.
Of 60 simultaneous batch deletes, the excess got [`SlowDown`](../bugs/overloaded-batches-were-unavailable.md).

## An hour of mixed load

Ten nodes in two homes with `dev`'s memory served 50 requests per second for 65 minutes, before the changes above: uploads, reads, copies, tags, listings, versions,
multipart uploads, batch deletes, abandoned transfers, new and deleted buckets, a standby, and a webhook that failed 3% of its requests. The live data was constant.
The figures are sums over all nodes, after a full collection.

| Minute | 10 | 20 | 30 | 40 | 50 | 60 | 65 |
|---|---|---|---|---|---|---|---|
| Heap, MB, including what the collector left uncompacted | 365 | 394 | 456 | 434 | 498 | 448 | 494 |
| Chunks of Netty's pool | 180 | 180 | 180 | 182 | 184 | 184 | 184 |
| Threads | 660 | 688 | 697 | 700 | 660 | 652 | 701 |
| Descriptors | 2,919 | 3,120 | 3,182 | 3,366 | 3,502 | 3,545 | 3,560 |
| Extents, MB | 356 | 317 | 352 | 368 | 388 | 386 | 449 |
| Raft logs, MB | 89 | 155 | 218 | 265 | 312 | 375 | 395 |

No node exited and no read was wrong. About 500 requests got 503 in the quarter of an hour in which other work raised the machine's load average to 300.

Direct memory was counted only in chunks, and threads and extents were level. Three things still grew, and class histograms and the code show a limit for each, which the hour did not reach:

- The heap, by 1 MB per node in ten minutes. Byte arrays made up most of that, as fits the cache of first bytes (32 MB). The rest were `AppendTimes` (4,096 replicas) and `PartDirectory` (20,000 extents).
- Descriptors, mostly as connection pools grew during stalls, to eight connections each.
- The Raft logs, which are cut after 32 MiB per group. The first home's five nodes had 62 MB each, for three groups.
