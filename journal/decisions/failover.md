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
