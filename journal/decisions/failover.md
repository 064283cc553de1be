# Replacing a leader sooner

## Problem

A follower waited its election timeout even for a leader whose process had ended. And one election of the
map's group, spread over three regions, took 8 s.

## Split votes between regions

Five replicas in one process, with 90 ms added to each Raft request and response, and the map's timeout of
1.5 s. The leader was cut off 30 times per variant. Seconds until a new leader was ready:

| Variant | Median | Longest | Over 3 s |
|---|---|---|---|
| Four random checks per timeout, and a random delay of up to 300 ms after a split vote | 2.4 | 6.4 | 7 |
| That delay grows with the timeout, to 1.3 s | 2.5 | 4.9 | 5 |
| **Voters campaign in the order of their node ids** | 2.3 | 2.7 | 0 |

We had suspected only the fixed 300 ms, which is less than the two round trips of an election. It explains
the repeated splits. The first split came from the checks, which put all candidates within half a second.

A voter still wakes every 300 ms. Otherwise a pause of its own process could pass for its leader's silence.

## Closed sockets

A follower whose connection to its leader closes tries to reopen it. If that fails, it ends its timeout.
This deposes no running leader that a majority still hears, because those refuse the pre-vote.

`index-failover.sh --rate 500 --size 1KB`, twice each, on 12 cores of a machine at a load average of about
100. No upload failed. The longest wait beyond the round trip, in ms:

| The leader's node is | Before | Now | Target |
|---|---|---|---|
| Killed | 585, 629 | 465, 372 | 300 |
| Paused | 564, 559 | 647, 652 | 700 |

**The kill misses its target.** One round trip is the least, for a request that was on its way. The sockets
also close late: those of a bare JVM with the server's heap closed 69 to 140 ms after `SIGKILL`.

**A pause takes longer than before.** Two followers are now [lazy](index-threads.md), so their logs are behind and
their turns probably pass in vain. We did not measure that separately.

## The waits after an election

Under load the waits went on for seconds after the election, and once a pause failed 64% of the uploads for 10 s, on a busy machine.
`benchmarks/faults.sh` reproduces it with 4,000 uploads/s of 1 KB on 12 cores and tmpfs.

We first suspected deadlines of the old term, and then cold congestion windows. Neither applies: the first are translated, and datagrams have none.
A profile of the successor showed **code that had never run**. Its C2 compiler was busy for all 4 s, creating the leaders' services took 140 ms,
and one thread needed about a second for the backlog. Three things added to that:

| Cause | Change | Its own effect |
|---|---|---|
| While the shard was silent, a commit went to one replica after another, and each passed it on | A relayed commit is repeated only within the hedge budget, unless the shard answers others | In virtual time, 2.05 instead of 3.65 messages per commit during a pause of 2 s |
| A new leader moved to the thread that reads the datagrams within 250 ms | It keeps its own thread for 5 s | Not measured separately |
| A lazy follower's turn passed in vain, for 35 ms each | The first candidate becomes eager whenever it is as fast as another | Not measured separately |

Also considered: a follower that refuses a stale candidate could campaign at once. It was not built, since two eager followers would then split the vote.

| Longest wait beyond the round trip, ms | Before | After, one run | Target |
|---|---|---|---|
| Paused leader | 1,325; 1,392 under a profiler; up to 2,760 on a busier machine | 751 | 700 |
| Killed leader | 855, with a [wrong transfer](slow-nodes.md) | 323 | 300 |

**Both still miss.** The successor leads 140 to 190 ms after a kill, and a commit that reached the old leader just before then takes one more half round trip in each direction.
Warming the followers' code would need them to serve real requests, and was not tried.

A paused or killed nearby node changed the p99 on the other gateways by less than 1 ms in the same setting, and no upload failed.

On 32 quiet cores at 6,000 uploads/s of 20 KB, before these changes, a kill cost 382 and 706 ms. That run says little more, because its p99 was 1,568 ms without any fault,
probably from the shared disk.

## A rolling restart

`rolling-restart.sh --rate 1200 --size 1KB` on 12 cores and tmpfs, one run: no upload failed, and the p99 was +116 ms against +12 without the restart, so **the target of +50 is missed**.
The run covered 145 of the restart's 165 s. Its cause was not traced. Restarted nodes compile their code on the cores that all share, and gathered leaders move to a node that has never led.
