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
