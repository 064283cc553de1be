# Ordering an abandoned write before its client's next one

**Problem.** A commit is on the link when its client closes the connection and writes the key again through a nearer
gateway. The leader sees the second write first. boto3's own retry [lost 58 of 60 writes](../bugs/abandoned-commit-overtook-next-write.md) that way.

## The rule

A gateway reads its clock, finds the client connected, and sends the write with a *connected time*: a reading that
the leader's clock had passed by then. The leader logs the write only if every earlier write of the key arrived
no later than that. Otherwise it asks for another check, and gets the write again or its abort.

Connected time ≤ check < close < start of the next write ≤ its arrival. So an abandoned write never passes after the
next one. This needs only the 10% bound on clock rates that deadlines use. The rule lives in the leader's
memory: the log and the state machine are unchanged, and each copy of a write is judged by itself.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Busy keys | An unconditional third attempt, which leaves the race where writes are most frequent. Retrying alone: a writer at home then starves every distant one. | A write keeps its position while it is checked again, and later ones wait behind it. Its predecessors are then fixed, so one more check always suffices. The checks of all waiting writes overlap. |
| The wait for that check | 1 s, and then 0.5 s plus twice the age of the write's check. With both, a sudden backlog of answers made positions expire, and writes ended in 503s (`BusyKeyTest`). | 2 s, with which all of those writes succeed |
| The refusal | Logging it, which costs an entry and a new sequence | An answer without a result. A late copy of a decided write is recognized by its result row, since nobody would check it again. |
| Concurrent writes through one gateway | Treating them like any others. A key's writes then took two round trips even from one gateway, and six tests of overload and leader failure on one key failed, one with 503s. | A session numbers its writes as it sends them, so its lower sequences began before the check, and are no predecessors. |
| Idle gateways | The last sample of the leader's clock, which is up to 2.5 s old | That sample plus 90% of the time since |
| One client's successive writes | The deadlines' milliseconds, in which a fast commit's arrival and answer are equal | Nanoseconds. The previous answer's reading follows that write's arrival. |
| A new term | Counting it as a write of every key. Each election or transfer would cost all writes in flight a round trip. | Followers record what they apply, and a new leader converts the connected time as it does deadlines. A snapshot counts as a write of every key. |
| Memory | One time per hash bucket: by calculation 1.8% of new keys collide in 65,536 buckets at 4,000 writes/s | 8,192 sets of 8 full hashes. An absent key is older than its set's oldest entry. |
| Parts | The key, which would order an upload's concurrent parts | The upload id and the part number |

The wait behind other writes is left out of the delay that admission sees, or one busy key would shed other keys' writes.

## Measurements

New keys that take a second round trip, of 400,000 on one shard with checks 300 ms old (`ArrivalTableTest`):

| Writes per second on that shard | 4,000 | 20,000 | 60,000 |
|---|---|---|---|
| Mistaken for a recent key | 0 | 0 | 761 (0.19%) |

In virtual time, with a round trip of 180 ms (`AbandonedWriteTest`):

| Write | Longest time |
|---|---|
| A client overwrites its own write through the same gateway | One round trip |
| An idle gateway overwrites what another wrote 400 ms earlier | One round trip |
| A quiet key, while its busy shard changes its leader | One round trip |
| One key, 500 writes/s each from afar and from home | Two round trips from afar, and one at home |
| One key, 1,000 writes/s through one gateway, while the leader fails (`CommitProtocolTest`) | 595 ms, against under 430 ms for new keys |

A write that follows another gateway's answer at once can take two round trips. Its gateway's bound trails the leader's
clock by the one-way delay and a tenth of the sample's age.

On real processes, `homeward bench --size 1KB --rate 300 --duration 10s` from a region 180 ms away, in three alternating
runs, before the wait became 2 s and one gateway's writes exempt. The machine's load average was 52 to 107 on 32 cores, so only whole round trips stand out. No upload failed.

| Keys | Before: p50, ms | p99 | After: p50 | p99 |
|---|---|---|---|---|
| All new (`hot-prefix`) | 202, 193, 201 | 255, 208, 289 | 206, 200, 200 | 259, 237, 226 |
| Overwrites (`zipf`) | 195, 195, 213 | 238, 219, 275 | 194, 195, 203 | 385, 389, 408 |

## Not covered

Two round trips must fit into a request's 4.7 s. While one takes over about 2 s, the writes of a key that several gateways
contend for get 503s, where they used to succeed.

An abandoned change of a bucket is ordered against later changes of the map, but not against later writes of objects.

A completion or an abort is not ordered against its upload's parts. An abandoned
completion that lands late makes the upload's next request fail, and loses nothing silently.
