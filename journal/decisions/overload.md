# Overload: refuse early, by queueing delay

**Problem.** 0.1.0 never looked at queueing delay. Reproduced with the production JVM options:

| Setting | Load | 0.1.0 |
|---|---|---|
| A: 13 nodes of 4 loops on 12 cores of one virtual machine, `benchmarks/overload.sh` | 800 listings/s beside 200 uploads/s | every listing and 81% of the uploads failed; 20 elections |
| A | 10,000 stalled viewers within 1 s | 24% of other downloads failed |
| B: 5 index and 6 nearby machines of 4 cores, 1 KB objects, two retries, `benchmarks/machines.sh` | the same listings | every listing and 79% of the uploads failed; 15 elections |
| B | cold start into 30,000/s | 73,000 attempts failed, waits of up to 16 s, 9 elections |
| B | 15 s at 54,000/s | 221,000 attempts failed, waits of up to 7 s, 9 elections |

B carries 25,000/s at a p99 of +143 ms and 35,000/s at +314 ms, and about 45,000/s with waits of seconds. The echo's p99 was 13 to 27 ms inside each region. Every figure here is from a single run on shared virtual machines, and the runs of A were on different hosts.

## Options

| Option | Verdict |
|---|---|
| Refuse writes at the shard leader | Not built. Another copy of the write may be on its way, so only a logged refusal is final, and that costs as much as the commit. The bytes have been written by then, too. |
| A token bucket whose rate follows the delay | Not built. The queue integrates the rate's error and the feedback is 300 ms old, so a stable controller takes seconds to follow a change of capacity. |
| Refuse while too many requests are overdue | Not built. Nothing is overdue for one round trip, so it alternates between admitting all and nothing. |
| Delay as the round trip minus its minimum | Not built. The minimum creeps up under a standing queue, and a longer route looks like overload. Leaders report their own time instead. |
| A limit on requests in flight per flow, with the rule of FAST TCP | Chosen. It clocks itself, needs no coordination, and is fair across gateways. |

## What went wrong on the way

| Attempt | Result | Change |
|---|---|---|
| Listings and reads watch only their own queues and the event loop | A: uploads beside listings had a p99 of +368 ms, while the loop's delay was 1 ms. The wait was for cores, in other processes. | They also answer for the delay of uploads. |
| A listing may keep 1, 0.25 or 0.08 requests queued per loop | A: +368, then +183 cold and +43 warm, then +15 with a target of 5 ms. Admitted listings fell only from 380/s to 300/s. | A surge beside uploads gets an eighth of a share. |
| A fixed target of 10 ms for reads | Rejected on paper: disks with a 20 ms sync would throttle reads for good. | The target is the uploads' usual delay plus 7 ms. |
| Requests that have waited 3 s are admitted anyway | 64 per loop reached the index together, and a bystander's listings were refused there. | Waiting requests are refused once the flow sheds. |
| The limit falls by at most half the completions | In virtual time the backlog of a surge lasted over 3 s, and bystanders were limited. | It falls freely, down to 80% of the unqueued requests. |
| One target of 50 ms | B: no failure or election, but 10% of the attempts were refused at 25,000/s, and the spike's goodput was 28,000/s. Batches grow with the queue, so a short queue costs goodput. | 160 ms while nothing is refused, 70 ms once half is. |
| That target per flow | The flow with fewer refusals had the higher target, and got 1.5 times the other's rate. | One target per loop. |

With two retries, clients offer three times what is refused, and a refusal still costs a parse, a signature check and a response. On A, 45,000 new uploads per second became 120,000 attempts, and goodput fell to 4,000 to 12,000 of 20,000 per second with the 50 ms target.

## Result

One dedicated machine, three alternating runs of `SERVER_CPUS=0-9 CLIENT_CPUS=10-31 EVENT_LOOPS=2 WARM_UP=8s THREADS=10 benchmarks/overload.sh spike listings`. "Before" is f0b44cc, which has no admission. "After" has the target of 160 to 70 ms, and other changes of the same release.

| Measure | Before | After |
|---|---|---|
| Listings: failed uploads of about 3,000 | 1,581, 1,070, 1,874 | 0, 0, 0 |
| Listings: upload p99; elections | infinite; 19, 14, 19 | +24, +21, +24 ms; none |
| Spike: attempts that failed other than with SlowDown | 871,000, 302,000, 293,000 | 0, 0, 0 |
| Spike: elections | 12, 0, 1 | none |
| Spike: uploads stored in the 40 s, of 525,000 | 290,000, 490,000, 491,000 | **218,000, 178,000, 164,000** |
| Spike: p99 of admitted attempts; of refusals | infinite | +568, +695, +976 ms; 162, 174, 233 ms |
| Spike: refusals end | | 2 s after it |

**The spike's goodput is a miss, and worse than before.** 30,000 new uploads per second became over 80,000 attempts, whose refusals share the ten cores with everything else. The delay stayed, so the limit kept falling, to 2,000 to 9,000 uploads per second. Before, the generator ran out of file descriptors, which shed the excess at no cost to the nodes. On B, where the index has its own cores, goodput stayed at 28,000/s.

The target then returned to 160 ms when over 70% is refused. On A, a target of 150 ms had about doubled the goodput of 50 ms in this regime; the change was not timed by itself. The collapse remained, and [queues replaced it](overload-queues.md).

Also missed on A, with the 50 ms target: beside 40,000 reads/s no upload failed, but their p99 was +195 to +1,462 ms, mostly in the first seconds. While 10,000 viewers arrived within 5 s no upload or other download failed, but the upload p99 was +2,634 ms and 3 of 13 listings timed out. It was normal again once they had all stalled.

## The smaller changes

Each is shown by a test that fails without it. None was timed by itself.

| Change | Without it |
|---|---|
| `respectMaybeMoreData(false)` on the listener | One connection is accepted per pass of the loop. |
| Stalled viewers return their bytes | Each holds 512 KiB, so 385 fill a loop's budget. Closing them instead was rejected: paused players are normal. |
| Listings queue at the leader and share one deadline | A storm starts all its scans at once, and each scan retries under a deadline of its own. |
| A commit's timeout counts the wait since the last byte | A sync of 3 s followed by a cut link was refused after 6.5 s. |
| Small uploads are paced only above the large ones' watermarks | A 200 KB thumbnail queued behind 4 GB videos, and was refused at 0.90. |
