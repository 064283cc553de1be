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
