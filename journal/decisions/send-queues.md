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

## Options that were rejected without a measurement

- **A cancel frame.** It does not arrive in a partition, and tells the receiver nothing before the call has failed.
- **A refusal in each service** while its caller's connection is long. A node has dozens of connections on one link, and each
  large response would need its own check.
- **Admission alone.** Every event loop keeps one or two requests in flight, which on a slow link is already too much.
