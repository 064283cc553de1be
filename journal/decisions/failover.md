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

## Where the wait goes

The gateways' access log gives each upload's wait by its start, and the nodes' logs give the election. 2,000 uploads/s of 1 KB, a successor that has never led, a host at a load average of 110, with the first two changes below:

| Milliseconds after the fault | Killed | Paused |
|---|---|---|
| The sockets close; the timeout and the first turn end | 97 | 515 |
| The successor leads | 200 | 597 |
| It answers the first commits | about 390 | about 740 |
| Longest wait beyond the round trip | 404 | 774 |

The least for a kill is 230 ms: a commit that was on its way is late after one round trip and 50 ms, and then needs another. Everything before that is free.

| Cause | Change | Its own effect |
|---|---|---|
| A late commit was hedged freely only once its leader had been silent for 200 ms. Beyond the budget, it then waited another 250 ms. | A leader is silent after the hedge margin, of 50 to 200 ms, and a refused hedge is repeated at that moment. | In virtual time, with a successor after 150 ms: +484 before, under +250 now |
| The first election and term loaded 505 classes: 211 from jars for 130 ms of CPU time, and 294 lambdas for about 55 | An index node loads the former at its start, in 1.2 s of a background thread | 65 from jars remain |
| The cold first candidate needed more than its turn of 35 ms, so the next voters campaigned too. One such kill split the vote in three of five groups, and cost +1,288. | A voter that grants a pre-vote postpones its turn by 150 ms, once per silence | No split in the three elections since, which proves little |

Renewing that postponement with each grant was rejected: a candidate that can send but not receive repeats its pre-vote every 125 ms, and would block all others.

`faults.sh` at 6,000 uploads/s of 20 KB, one run each, on separate hosts. The second host withheld 93 s of CPU time in 127 s.

| Longest wait, ms | Before | Now | Successor leads after | Target |
|---|---|---|---|---|
| Killed | +415 | +381 | 213 to 226 | 300: **missed** |
| Paused | +871 | +743 | 561 to 566 | 700: **missed** |

**What stands in the way is the successor's cold code,** 150 to 180 ms from its election to its first answers. Of the CPU time of one successor's first 450 ms, without the compilers, linking lambdas took 54 ms,
the interpreter 43, loading classes 26 and the JVM's runtime 20, of 229. These were not built:

| Option | Why not |
|---|---|
| A class data archive, which holds lambdas too | It is valid only for the JDK that built it, so the release cannot ship one. |
| A follower runs a leader's services against a stub | Stubs of the log, the network and the metrics in production code, whose mistakes could delete replicas |
| Start the background tasks later | Those that can wait link 25 of the 290 lambdas. |
| An election timeout of 400 ms | It would meet the pause's target, but busy hosts would hold more elections. |

### The rolling restart

One traced run at 1,200 uploads/s, on a host at a load average of 200, covered eight of ten restarts without a failure. The p99 was +180, against +36 before it. Of 20,019 uploads above +50, 2,800 fell into the 3 s after the only
transfer of the shards, which is 1% of all uploads by itself. The others were spread over the run, mostly while a node's JVM started on the shared cores, and cannot be told apart from the host's other load.

A leader that is about to restart therefore hands over one gathered shard, and the others 2 s later, so that the successor's code compiles on a quarter of the commits. Two runs on that host were too noisy to show its effect.

With all these changes, one run of `rolling-restart.sh` on a quiet machine failed none of 203,353 uploads. Its p99 was +15 ms, against +10 without the restart, and its longest wait +110, so **the target is met**.
The earlier +116 came from a busy host with 12 cores, so how much of the gain is due to the changes is unknown.
