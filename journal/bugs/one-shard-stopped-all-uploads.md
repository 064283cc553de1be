# One unavailable shard stopped all uploads to its home

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With three voters of one of four shards killed, 1,500 of 1,500 uploads failed, and no gateway was ready.

**Causes and fixes.** A request depended on a shard that it did not need in five ways.

| Dependency | Fix |
|---|---|
| A home counted as reachable only if every shard answered | Any shard will do. An upload waits for its key's shard and its session's. |
| A quarter of the event loops had their session, and so their extents, in that shard | `SlotSelector` moves new writes to a slot in another shard. |
| A quarter of the other keys had their extent rows in that shard | `LocationQuery` asks the remaining replicas, from feature version 4. |
| HeadBucket and similar requests asked a random shard to confirm the access | They ask one that answers. |
| A listing's error named the shard that merged it | It names the silent one. |

**Options for the session.**

- Moving a session to another shard was rejected on paper. Recovery fences a session before it reads the owner rows, so a range
  that one session wrote and another commits could be released under its object. A running upload therefore stays in its session.
- A session in every shard from the start would multiply the standby extents by the shard count.
- A second slot, opened on demand, needs no new command: a slot's shard is a function of its number. It stays open afterwards, since
  closing it would have to wait for its uploads.

The switch needs 4.2 s of silence, and then another shard that answers for 1.5 s. Without that delay, every start and every
healed partition would open second sessions, because the shards answer one by one.

**Limits.** With all five replicas of a shard down, objects of other shards whose extent rows it holds are unreadable. A multipart
completion needs the shards of its parts' extents.

**Test.** `ShardOutageSimulationTest`. All four cases fail without the fix. On real processes, 393 of the 1,500 uploads now fail.
