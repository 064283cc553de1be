# Overload: wait first, and keep refusals from taking the CPU

## Problem

The [first admission control](overload.md) refused a request as soon as its flow was at its limit. It
refused 0.9% of the uploads after a step far below capacity, and half of the listings that had grown with
them. In a spike it stored half as much as no admission control. Two collapses were unexplained.

## Setting

Three shared virtual machines, 180 ms apart: five index nodes on one of 6 cores, three nearby storage
nodes on one of 4 cores, and the gateways with `homeward bench` on one of 8 cores. `taskset` confines the
role that should be the bottleneck to one core. A spike is `--spike-duration 15s --retries 2 --timeout 10s`,
and its goodput covers seconds 1 to 14. The hosts withheld up to four cores of a machine for seconds, and
the p99 of 200 uploads/s alone was +37 to +132 ms. Figures are from single runs unless three are given.

## The two collapses

**The idle gateway with 11,000 connections was the generator.** These machines have 16,384 ephemeral
ports, and Linux searches half of them first. Beyond 8,192 connections to one endpoint, the generator's
threads were busy while the gateway used 10% of a core, and other processes could not connect. A thread
that only connects reads no response, and so needs a connection for every request. The time in `connect`
is inferred, not profiled. Giving connects an eighth of the thread's time was not enough: the ports still
ran out. With at most 7,500 connections per endpoint, it did not recur. A request's wait for a connection
counts in its latency.

**The overloaded gateway that served little was admission control.** Refusals delayed the event loop, the
delay lowered the limit, and a lower limit caused more refusals. One core that stores 5,000 uploads/s
stored 46 to 110.

## Where a refusal's time goes

A saturated core spent about 45 µs per refusal, and 170 µs per upload of 16 KB. Of the whole core, `send`
took 18%, `recv` 6%, the collector 6%, `epoll` 4%, HTTP decoding 4% and buffers 4%. No other part reached
5%. The signature check had been about 11 µs more. At three times the capacity with two retries, eight
attempts arrive for each that fits, so 85% goodput would need refusals of 4 µs. The system calls alone
take four times that, so a second, faster parser for refusals was not built.

## Changes

"Model" is `RequestAdmissionTest`, in virtual time.

| Change | Without it | With it |
|---|---|---|
| Wait up to 2 s before shedding, with a target of 300 ms | Model: 3,225 refusals after a step, 2,817 between stalls | None |
| A surge is growth relative to the uploads' | Model: 8,910 of 11,250 listings refused | None |
| A quota of starts per pass of the loop | One core, 25,000 reads/s: uploads' p99 +599 | +210, and +60 on another host |
| At most 8 refusals per start | With 64: goodput 331/s of about 5,500 | 1,696/s |
| Delay the refusals of a storm by 2 s | 1,696/s | 4,977/s, on another host |
| Jitter raises the target | Model: 43% goodput. Index: 2,666/s at a median of +121. Storage: 965/s. | 93%; 3,384/s at +273; 964/s |
| Reads on every loop yield to the node's uploads | Model: 3,544 of the bystander's uploads refused, p99 +171 | None, +32 |
| Later: a yielding flow stops shedding below 40% refused | Model: 553 listings refused long after a stall | None |
| Later: detect a storm after 1 s instead of 2, for at least 4 s, and use the long target during it | 3,265, 2,741, 2,731/s | 4,718, 3,565, 3,587/s on the same machines |

## What failed

| Attempt | Result |
|---|---|
| The minimum delay of 300 ms as the signal | Model: p99 +203 in a clean overload, and 71% goodput under jitter |
| A floor for the limit from the peak rate of 3 s | Model: 3% more goodput under jitter. Removed. |
| Delay refusals once there are four per admission | The first refusals of any overload triggered it, and the clients' pools ran empty although the gateway had CPU left. The trigger is now a queue that refusing does not shorten. |
| Admission before the signature check, which takes 10% of a saturated core | Removed: every presigned URL shows an access key's id, and anyone could then have used up that key's share. The gateway's figures below were measured with it, so they are somewhat too high. |
| Count a brief stall as a small excess for yielding flows | Model: no difference |
| An eighth of a share for yielding flows that do not shed | Uploads' p99 beside viewers +485, +206, +124 against +194, +194, +285. Beside reads +107, +66, +70, but one run refused 88% of the reads. Removed. |
| Restore a yielding flow's limit to 8 after a stall | Model: bursts of listings, uploads' p99 +696 |

## Result

Three sets of machines ran 0.1.0 (`194ec53`), the first admission control (`0b684a1`) and `1b577fb` one
after the other, with the same generator. `1b577fb` lacks the later changes marked above.

| Measure | 0.1.0 | `0b684a1` | `1b577fb` |
|---|---|---|---|
| **Index** on one core, 13,500/s of 1 KB: goodput | 2,338, 2,602, 2,295 | 2,921, 2,493, 1,191 | 4,709, 6,727, 3,336 |
| Attempts that failed other than with `SlowDown`; elections | over 238,000; 15, 16, 20 | none | none |
| Admitted p50 | infinite | +114, +134, +164 | +203, +2,742, +261 |
| Admitted p99 | infinite | +982, +2,226, +1,348 | +1,695, +6,013, +2,087 |
| Refusal p50; p99, ms | | 0.2 to 0.3; 19 to 25 | 0.2, 848, 9; 1,081 to 6,107 |
| Recovery, s | 27 to 31 | 5, 8, 8 | 3, 4, 6 |
| **Storage** on one core, 2,700/s of 50 KB: goodput | 741, 677, 746 | 1,101, 477, 540 | 655, 601, 745 |
| Attempts that timed out | 11,819, 8,239, 6,774 | none | none |
| Admitted p99 | infinite | +862, +1,859, +2,089 | +3,031, +1,744, +1,577 |
| Refusal p50; p99, ms | 185 to 417; over 8,000 | 0.2 to 2.6; 2 to 44 | 0.3 to 0.4; 718 to 986 |
| Recovery, s | 22 to 30 | 2, 4, 3 | 3, 4, 3 |
| **Gateway** on one core, 15,000/s of 8 KB: goodput | 2,778, 3,789, 3,654 | 46, 110, 46 | 3,265, 2,741, 2,731 |
| Attempts that found no free connection in 10 s | over 260,000 | none | 102,000 to 179,000 |
| Recovery, s | 36 to 39 | 9 to 13 | 31 to 37 |
| **Restart** into 6,000/s: no more failures or waits of 1.5 s after, s | 8, 7, 11 | 6, 6, 8 | 6, 8, 10 |
| Refusals | none | 4,329, 2,971, 13,712 | 0, 0, 18,258 |
| **Uploads' p99** alone | +101, +38, +132 | +44, +37, +75 | +50, +89, +60 |
| Beside 800 listings/s | over 1,900 of 2,400 failed | +50, +41, +280 | +40, +33, +51 |
| Beside 30,000 reads/s | +290, +174, +281 | +199, +78, +80 | +115, +119, +106 |
| Beside 2,000 viewers that stall within 5 s | +160, +771, +1,106 | +150, +155, +312 | +228, +1,497, +190 |

## What remains missed

- **Admitted p99 and the time of a refusal, over a whole spike.** For its first second or two, an overload
  looks like a stall, and requests wait. That is the price of refusing nothing below capacity. Afterwards
  most refusals are prompt, and the slowest upload of each second waited 0.2 to 1.8 s: several
  processes on one core stall each other, and the target follows that jitter to keep the goodput.
  In one index run the generator fell seconds behind, probably because refusals were delayed.
- **Everything but goodput when the gateway's core is the limit.** It cannot refuse 40,000 attempts/s at
  all, so they queue at the client. The delay helps only against clients with a bounded pool.
- **Uploads beside stalled viewers and reads.** Beside viewers the mean nearby append took 27 to 38 ms
  instead of 5 to 7, while the gateway, and the three storage nodes together, used under 0.7 of a core and
  the journals had no queue. So the wait is between the machines, probably behind the viewers' bytes.
  Admission counts a download only until its headers, and does not pace its body. Beside reads, the
  uploads' mean delay stays near the target while the tail grows.
- **Listings, in one of three later runs.** With the later changes the uploads' p99 was +49, +74 and +175,
  against +36, +60 and +49 alone.

## Listings under jitter

A new flow of listings may add 7 ms to the uploads' delay. Jitter and stalls exceeded that all the time, so its limit fell to two requests, and it shed.

| The delay that lowers its limit | Model, jitter | Model, storms |
|---|---|---|
| The lowest of 700 ms, until it sheds | No refusal | 212 to 3,108 of the bystander's uploads refused at the onset |
| The same, while fewer than 24 wait | 1,766 refusals with one of five seeds, after a stall | None refused |
| The same, while it starts 60% of its requests | No refusal, six seeds | None refused. Beside 60 connections that list without a pause, the uploads' p99 is +50 to +65 ms instead of +32. |
| **That, over 500 ms** | No refusal, six seeds | +44 to +48 ms, with 12% more listings |

## Refusals on arrival

Beyond 256 or 1,024 refusals per pass, requests were queued, and refused in a later pass. In a profile of one saturated core, collections took 9%,
new receive buffers 4%, and moving connections between loops 5%. A shedding flow now refuses on arrival, and every 32 further refusals earn a start.

One run each, on 32 quiet cores. The spike is 15,000 uploads/s for 15 s, with two retries.

| Bottleneck | Measure | Before | After |
|---|---|---|---|
| A gateway on one core, 8 KB; it carries about 3,500/s | Goodput, per second | 1,100 | 2,200 |
| | Last refusal after the spike | 25 s | 25 s |
| | Attempts that failed otherwise | 11,700 | 10,100 |
| Ten nodes on 8 cores, 20 KB; they carry about 6,000/s | Goodput, per second | 4,700 | 5,200 |
| | Last refusal after the spike | 4 s | 5 s |
| | Attempts that failed otherwise | 35,600 | 89,200 |

In a repetition of the second case on another machine, all such failures were the generator's `cannot connect`, in the first 5 s. It may open 20,000 files, and the
gateways hold up to 4,096 requests per loop before they shed. Whether the rise is due to this change is unknown.

**The first case cannot meet its target this way.** `send` and `recv` alone took 16% of the core, against about 60% for whole refusals. The spike's 225,000 uploads, each refused three
times at about 30 µs, need 20 s of the core with no goodput at all. Skipping the signature check on a connection that was just refused would save a ninth of a refusal, and a
pre-encoded response about as much. Neither was built.

## Refusals before the signature check

### The floor

One loop refused signed uploads of 8 KB from 3,000 connections, replayed by a C client. The figures are the loop's CPU time, on a host at a load average of 250, from one run each.

| Server | Per refusal | Allocated |
|---|---|---|
| A C program that only calls `epoll_wait`, `recv` and `send` | 10 µs | |
| The full path: system calls 35%, HTTP decoding 15%, signature 14%, building and encoding the response 13% | 30 to 33 µs | 8.4 KB |
| **Refusal straight after decoding:** system calls 45%, HTTP decoding 26% | 22 to 24 µs | 2.6 KB |

A flow that sheds now refuses on the loop that read the request: without a signature check, an exchange or a move to another loop, and with a response that is encoded once a second.
Admission before the signature check had been removed, because it let anyone use a key's share. This path only refuses, so a forged request takes no start. It does count as an arrival, and can
prolong the shedding of a flow that is at its limit. Temporary credentials, SigV2, requests with `Origin` or `Expect`, and gateways with an access log keep the full path.
After that run, the check of header values, which took 7% in calls that the compiler had not inlined, became a scan of an array. It was not timed again.

**85% of goodput is out of reach when the gateway's core is the limit.** At three times the capacity, each stored upload comes with up to six refusals. With uploads of 200 µs,
even the C program's 10 µs leave 65%. A parser of raw bytes would get near that, but a second parser that must agree with every proxy on where a request ends was not worth it.

### On a real node

A gateway on one core, 8 KB, 15 s with two retries, one run each. The first two are at 9,000 uploads/s on a host at load averages of 400 and 240, which favours the second.

| | Before | Now | Now, quiet host, 15,000/s (`overload.sh gateway`) |
|---|---|---|---|
| Attempts that failed other than with `SlowDown` | 24,587 | 0 | 0 |
| Last refusal after the spike | 29 s | 10 s | 13 s |
| Refusals per second while saturated | 7,000 to 11,000 | 15,000 to 25,000 | 20,000 to 30,000 |
| Goodput during the spike, per second | 530 | 1,100 | 1,300 |

The quiet run's goodput is below the 2,200/s of the previous section, whose gateway refused less and let attempts time out instead. That setting differed, and the old build did not run in this one.

**Recovery in 5 s is missed.** The quiet run answered 600,000 attempts, at 25,000 per second, and the backlog waits in the client's pool, where the gateway cannot drop it.
In a profile of the saturated core, the kernel took 31%, the collector 9% and the compilers 6%, and no method of ours stood out. `RetryStormTest` still fails. It keeps the former cost of 45 µs, but the real node also exceeds its 10 s.
Shedding also begins only 1 to 3 s into a spike, which is the price of refusing nothing after a step.

A later run of that spike at 15,000/s, on reserved cores and [with tolerated delays](delays-without-load.md), recovered in 6 s without a timeout. It refused 35,000 attempts per second, but stored only about 170.
On a core that other processes shared it refused 17,000 per second, 18,828 attempts timed out, and it recovered in 28 s. So the core's rate of refusals still decides, and goodput and recovery compete for it.

### The errors of the cluster's spike

They were the generator's. Each thread could open 20,000 connections, which was the limit of the whole process, and gateways hold requests for 2 s before they shed. It now divides its file descriptors
among the endpoints, and a request's wait for a connection counts in its latency. Against a stub that answers after 2 s, with a limit of 1,000 files, 1,529 of 2,767 requests had failed with `cannot connect`.
A first fix left 498, because it forgot the JVM's own files, and the second none of 2,802. The spike on ten nodes was not repeated.
