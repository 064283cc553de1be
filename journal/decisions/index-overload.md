# One overloaded shard

**Problem.** [On separate machines](where-the-time-goes.md), 15 index nodes with 12 shards carried 100,000 uploads/s of 1 KB. Offered
200,000, they stored 119,000, and offered 450,000 only 90,000, with hundreds of thousands of 503s and nine elections in three phases.

The shards lie on three disjoint sets of five voters. One set's hosts stole more, so its four shards fell behind, and then:

| Step | Evidence |
|---|---|
| Admission used the mean delay of all shards' answers, and the slow shards answered least. When it did act, it also throttled the healthy ones. | Those carried 14,000/s each of 25,000 offered, on 3 of 8 cores |
| A leader with a backlog answers in large batches, so it looked silent, which exempts hedges from their budget. | 7 entries/s of 1,700 commands |
| A leader's refusal was an empty response. The gateway tried the next replica, which forwarded the write, ignored the second refusal, and held it for 3 s. | The set received 128 to 264 Mbps a node, the others 103. Its collectors ran without pause. |
| Starved nodes lost their leaderships to each other, and timed-out writes needed aborts and releases. | 8 s without an event loop; releases were a tenth of the shard threads |

## Limits per shard

| Option | Verdict |
|---|---|
| Admission by the slowest shard's delay | Not built: one failed shard would throttle all uploads. |
| A shard id in every flow's key | Not built: with 64 shards every flow is light, and the rules for light flows wait for 20 s. |
| A window in `ShardWriter` | Not built: it refuses after the bytes are stored, and needs a second controller. |
| **A second flow per access key and shard, only while that shard has a queue** | Built. It reuses the controller, keeps keys fair, and costs a hash when nothing is congested. |

In `SlowShardTest`'s model one of twelve shards falls to half of its load. Without these flows its queue reached 15 s and kept growing. With them it
peaks at 1.6 s and settles below 0.7, the shard stays full, and no other refuses. We had guessed 1.5 and 0.5 s, and forgot the flows' own queue shares.

The leader now refuses from 8,192 writes instead of 32,768, and says so. Relays pass that on, and the gateway repeats the write at the leader only.
A shard's delay also lengthens the silence that frees hedges. A backoff that grew with each attempt made a burst of 36,000 writes miss its deadline
(`WriteBacklogTest`), so it stays at 250 ms.

The question for separate machines was whether these changes hold on the same hardware; on one machine the gateways would starve the voters first.
So ten index nodes, five of 6 cores and five of 3, ran 8 shards behind 12 gateways. One run each, the new build first. It also had a shorter silence
before hedges and cheaper refusals, so the gain is not this change's alone.

| Offered | Before: stored; 503s other than `SlowDown` | After |
|---|---|---|
| 100,000/s | 37,200/s; 168,000 | 75,700/s; 58,000, and four elections |
| 160,000/s | 45,100/s; 120,000 | 109,300/s; 115,000 |
| 40,000/s, 8 s later | 34,700/s; 26,000 | 37,900/s; none |

## Lagging followers

Those remaining 503s and elections had two more causes.

- **The balancer gave leaderships to the idlest voter, which was idle because it was far behind.** With 8 MiB of entries queued, one took up a
  leadership 13 s after its election. The queue now holds 2 MiB, and a follower that has just refused entries gets no leadership.
- **A full follower refused entries but accepted probes.** By reading JRaft, each probe then brings a window of 2 MiB, to be refused again. That follower received
  300 Mbps instead of 65. It now refuses probes too.

These two were not timed by themselves.

## At full size again

`2eec2da6`, on another set of machines, whose hosts stole about a third less. One run each, so part of the gain may be the machines'.

| Offered | Before: stored; other 503s; elections | After | Index cores, of 120 |
|---|---|---|---|
| 100,000/s | 99,700/s; 0; 0 | 100,000/s; 0; 0 | 27 |
| 200,000/s | 119,400/s; 225,000; 2 | 198,600/s; 0; 0 | 37 |
| 300,000/s | 142,800/s; 484,000; 6 | **287,500/s;** 5; 0 | 49 |
| 450,000/s | 90,300/s; 3,000; 1 | **323,000/s;** 0; 1 | 57 |
| 100,000/s, 10 s later | 97,200/s; 0; 0 | 100,000/s; 0; 0 | 44, with compactions |

At 300,000/s, 4.2% got `SlowDown`. Ten shards carried their 25,000/s; the two whose leaders lost 1.6 and 2.1 cores to their hosts carried 23,000.
At 450,000/s, 158,000 attempts found no free connection in the generators. The clients' tails say little here: at 100,000/s, 14 of 16
generators had a p99 of +204 to +258, and the two with the most steal had seconds.

**What stands in the way.** A shard applies its entries on one thread, so the slowest leader's machine sets the rate of its keys. The index nodes were under half
busy. More shards than leaders' machines would use the rest, and placements that overlap would let leaders leave a slow set.
One election remains at 1.4 times the capacity; its cause was not traced.
