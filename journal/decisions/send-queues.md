# Send queues under overload

**Problem.** [Expired frames filled the links and the memory](../bugs/expired-frames-exhausted-direct-memory.md). Dropping them bounds
the memory, but does not restore goodput: a queue then sends frames just before they expire, and a hundred connections that share a link
equally finish nothing in time.

## Design

| Part | Reason |
|---|---|
| A request's timeout travels in two unused bytes of its call id. | It costs no frame, byte or allocation, and works in datagrams. Copies send none, because their timeout is extended while bytes arrive. |
| An unpaced connection gives its channel about 1 MiB, and queues the rest. | The channel cannot drop a frame. Below that size the path of small uploads is unchanged. |
| A large paced frame is dropped after half of its remaining time. | The other half is for sending it. The caller gets an error at once, and answers `SlowDown`. |
| Once such a frame with a timeout below 10 s has waited 200 ms, later ones of all threads yield to it. | Pages then finish in turn. Downloads and small frames keep their turns. |
| One budget of a quarter of the direct memory. Each destination and class may hold three times what is free. | A region that is cut off cannot take the room of the others. |
| The payloads of appends are not charged. | Three replicas share one buffer, which the upload's or the copy's limit counts. |

The budget comes on top of the roles' limits, which add up to seven eighths of the direct memory. An eighth would fit, but by
calculation an ordinary drain at 1 Gbps would reach it on a node with 512 MiB.

## Measurements

One run each, with `homeward dev`'s memory and five nodes per region, on a shared machine of 32 cores at a load average of 25 to 100.
`homeward server`'s memory was not tried. No node exited. Capacity is the link's rate divided by a request's estimated bytes.

| Open-loop load of three times the link's capacity | Goodput | The excess | 5 to 10 s after the end |
|---|---|---|---|
| Listings of 1,000 keys of 1,000 bytes, 100 Mbps, 30 s and 40 s | 97% and 94% | `SlowDown`, except for 2 of 1,647 | A third and a quarter were refused |
| DeleteObjects of as many keys, 100 Mbps, 30 s and 40 s | 95% and 93% of the keys; 68% and 65% in whole batches | `SlowDown`, except for one; half of the admitted batches failed for some keys | A fifth and a third were refused |
| Uploads with 7 KB of key, metadata and tags, 20 Mbps, 40 s, unpaced | 13% | More than half timed out | 588 of 595 timed out |
| The same, with the link's delay as a signal for admission (discarded) | 14% | 30% timed out | 359 of 595 timed out |
| The same, paced (undone; see below) | 95% | `SlowDown` | None failed |

The refusals after the end were [another bug](../bugs/shedding-never-ended-at-a-low-rate.md), and the first two rows precede its fix.
Beside those two loads, all small uploads and downloads succeeded. A signal alone failed, probably because the first
second's commits already filled the sockets. Batches fail in part because each of their writes is dropped by itself; longer-lived delay
samples for admission did not help.

| Standbys, objects of 60 KB | Rows caught up after the partition | Objects' bytes, as a share of the link |
|---|---|---|
| 10 buckets, 4 shards, 20 Mbps, empty objects | In 17 s | |
| 8 buckets, 4 shards, 20 Mbps | | 88% |
| 100 buckets, 16 shards, 50 Mbps | Within 13 s | 65% |
| The same, with at most 800 calls per second for checkpoints | Within 22 s | 82% |

The aim was 90%. The remaining calls for checkpoints, the frames' overhead and the pacer's headroom were not measured separately.

## Pacing large commits was undone

Commit 5c02d5da paced commits over 2 KiB as reads, once an event loop sent 16 KiB of them per second. An independent test then
showed that 100 such uploads per second, 4% of a 50 Mbps link, got `SlowDown` beside 50 downloads. So did the gateway's plain uploads,
since that wait entered the delay by which all writes are admitted. That needs no overload, so it was worse than the collapse that the
change had fixed. [The next attempt](limits-of-links-and-shards.md) serves these commits before reads.

## Options that were rejected without a measurement

- **A cancel frame.** It does not arrive in a partition, and tells the receiver nothing before the call has failed.
- **A refusal in each service** while its caller's connection is long. A node has dozens of connections on one link, and each
  large response would need its own check.
- **Admission alone.** Every event loop keeps one or two requests in flight, which on a slow link is already too much.
