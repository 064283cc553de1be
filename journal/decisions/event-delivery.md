# Delivering events to targets that misbehave

## Problem

Each bucket, target and shard had its own window of batches in memory. Independent tests showed three results: the windows' sum
[exhausted the heap](../bugs/event-backlog-exhausted-the-heap.md), it [overran a slow webhook](../bugs/slow-webhook-got-only-repetitions.md), and
[refused events filled a window](../bugs/refused-events-stopped-the-others.md). Only the design below was built; the other options were rejected by reasoning.

## Failed rows stay in the store

A queue has two scans. The first gives each row one attempt. The second passes over the rows that are left, again and again. Delivered rows are deleted by range,
so what is left is exactly what has failed, and a leader needs no list of it.

| Option | Why not |
|---|---|
| Keep failed batches in memory, outside the window | Their number has no limit |
| Move failed rows to a second queue | A logged write per failure, and a new stored format |
| Give up an event after some attempts, or at a 4xx | It loses events during an outage that looks like a refusal, such as a wrong token |

A refused event cannot stay for ever, because its row has the key's name, which must not outlast the erase deadline. It is discarded at the age at which its target
used to be detached. That needs evidence that the target works: a later row of the queue was delivered, or the leader's node has had a success since the row's time.

## Two lanes per target and node

A status code does not say whether the event or the target is at fault: the shipped webhook closes the connection for both. So new events and retries have
separate windows, and known bad events cannot shrink that of the new ones.

| Failure | Window | Pause once the window is 1 | Batch |
|---|---|---|---|
| No connection, or no TLS handshake | Halved | Up to 5 s | Read again later, in order |
| Timeout, 408 or 504 | Halved, as is the batch size | Up to 200 ms | Halved |
| 429 or 503 | Halved | Up to 5 s for a batch, and 200 ms for one event | Halved after 12 repetitions |
| Any other failure, for a retry | Halved | Up to 200 ms | Halved |
| Any other failure, for a new event | Unchanged | None | Halved |

After 32 failures in a row, new batches are no longer halved at once. Otherwise a target that answers 500 to everything would get 2,000 requests per batch of 1,000.

Growth by one per success until the first timeout would overshoot, and a slow server still works on requests that have timed out. So the window grows fast only while responses take
under 5 s or near their minimum in the current backlog, and otherwise by one per round trip. A first version added one per fast response, and delivered 5,967 of the 6,000 events
that `EventDeliveryTest` expects in 3 s. It now adds two for a response within 0.5 s.

An independent review by a model found three faults in the first version. It halved a batch at each 429, so a target with a rate limit got single events. And it did not grow the window at all
beyond 15 s, so a slow but parallel webhook that had once answered quickly kept its first 8 requests. It also paused new events after a 502 or a closed connection, which is how a handler's exception shows, so
2,000 damaged clips delayed the valid ones by minutes.

## The budget

A plain queue for the node's 64 MiB would let targets that hang hold all of it. So half is divided evenly among the lanes of all targets in the map, and a lane whose
last request succeeded quickly borrows up to 8 MiB of the other half. A row counts 2 KiB and eight times its stored size, which covers its JSON.

## 100 targets

Five nodes of `homeward dev`, with 50 uploads/s of one byte to a bucket with the targets and 50 to one without, open-loop for 40 s per row. One target was healthy. Of the others, 11 each
hung, took 10 s, answered 500, 503 or 400, sent a TLS alert or refused connections, and 22 were Kafka targets on a TLS or HTTP port. About half of the webhooks had batches of 1,000.
This is one run on a shared machine, so the latencies are weak evidence.

| Targets | Load average | Failed uploads | p50 and p99, without events | With events | Missing at the healthy target | The leader's live heap, threads and CPU time |
|---|---|---|---|---|---|---|
| 1 | 63 | 0 | 10 and 26 ms | 11 and 27 ms | 0 | 23 MiB, 111 |
| 100 | 87 | 0 | 16 and 323 ms | 17 and 298 ms | 0 | 40 MiB, 209, 54 s |
| 100, continued | 92 | 0 | 18 and 123 ms | 20 and 122 ms | 0 | 46 MiB, 211, 40 s |

Memory and the healthy target hold. Uploads are not unaffected: a follower used about 9 s of CPU in the last row, and the leader 40 s. Each upload writes 100 rows, and the 22 targets that refuse
got about 1,100 requests/s from the leader. No profile separates these from the machine's load.

## What remains

- Retries are in the order of the queue. An event that failed by chance waits for the refused ones before it, at 200 ms each.
- A run of new events that get a 429 or 503 delays the later ones by up to 200 ms each.
- Events on which a webhook hangs look like an overload. A run of them shrinks the window, and each then delays the new events by up to 30 s.
- Kafka gets one page per queue at a time. A dead partition causes repetitions in the others only in [aborted transactions](kafka-fencing.md), but it stops the queue, since a key's records must stay in order.
  Skipping it would need a cursor per partition.
