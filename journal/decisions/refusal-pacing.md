# Refusals on a saturated gateway

## Problem

A gateway on one core stored 3 to 15% of its capacity in a storm of retries. Clients that repeat a refused request at once kept it at 2 to 4% for as long as they ran, although their
connections could all have waited: 5,000 of them got 310 answers to HEAD per second, and 45,000 refusals.

## Setting

`homeward dev` with ten nodes on reserved cores of a shared virtual machine, at load averages of 40 to 360. One gateway, 180 ms from home, has one event loop and is confined to one core.
A C program replays signed requests, open-loop, on at most 7,500 connections with a timeout of 10 s. "Capacity" is what a fixed number of connections got just before. All figures are from single runs,
and the same core's speed varied by a factor of two within a minute. The *storm* is 15,000 uploads/s of 8 KB for 15 s, with two retries.

## Where the core goes

`perf`, over 5 s of the storm, at 44,000 refusals and 850 uploads per second. The core carries 7,100 uploads/s, at 140 µs each.

| Part | Share |
|---|---|
| `send` in the kernel, which on loopback includes the client's TCP input and wake-up | 35% |
| `recv` and `epoll` in the kernel | 15% |
| Netty's read loop, pipeline and buffers, mostly the first touch of one of 5,800 connections | about 16% |
| HTTP decoding | 10% |
| Finding the flow, and writing the response | 8% |
| Admitted uploads, other threads and the collector | the rest |

So a refusal takes about 20 µs. A C server that only reads and writes took 10 to 13 µs. A second parser for raw bytes could save about 3.

**The bound.** At three times the capacity, a goodput share `g` needs `g + (3 - g) × refusal / request ≤ 1`. For small uploads that gives 67% at 20 µs, and 80 to 85% for the C server.
With two retries it gives 50% for the C server in the storm. No controller changes this: an attempt that is not refused stays in its client, and times out there.
The controller was therefore kept. What a design can choose is which clients are slowed and which are refused.

## Options

A connection that awaits its answer sends nothing. So delaying a response stops the reading of that socket, without the two system calls of pausing it.

| Refusals per pass of the loop | Storm: goodput; recovery | 7,500 connections that repeat HEAD at once | Verdict |
|---|---|---|---|
| Unlimited, as before | 6%; 3 s | 4% | |
| 16, each delayed by up to 2 s | At three times the capacity for 10 s, without retries: 81% in the second half; 11 s, and 7,496 timeouts | | An open-loop client's backlog waits where the gateway cannot refuse it. |
| 16, and any beyond 4,096 delayed ones at once | 11%; 4 s | 6%; 88% with 5,000 | Long passes still lower the limit. |
| 16, and 512 beyond 4,096 delayed ones | 24%; 10 s | 24% | Recovery is too slow. |
| The same with 1,024 | 18%; 6 s | 14% | With `homeward bench` as the client, three runs of two variants recovered in 16, 13 and 9 s, against 5 and 5. |
| **16; unlimited for 30 s beyond 4,096 delayed ones, and then 512** | As before | As before for 30 s, and then as with 512 | Chosen. |

A gateway cannot tell a large fixed pool from an open-loop client with a backlog: both send on every connection as soon as it is answered. `RefusalPacer` takes up to 4,096 connections for a
pool, as `Flow` does when it lets that many requests wait. It takes more for a backlog, until 30 s of refusals have not cleared it.

HEAD, DELETE and POST are now also refused before the signature check.

## Result

Three times the capacity, without retries, with the JVM options of `dev` and of `server`. No node exited, and all of the excess got `SlowDown`. The last refusal came at most 1 s after the end.

| Request | Options | Duration | Capacity per second | Goodput | In the second half |
|---|---|---|---|---|---|
| PUT of 4 KB | `dev` | 60 s | 7,600 | **50%** | 59% |
| | `server` | 60 s | 6,100 | **50%** | 50% |
| GET of 4 KB | `dev` | 60 s | 6,000, while shedding | 115% | 115% |
| | `server` | 30 s | 8,100 | **60%** | 60% |
| Listing of 1,000 keys | `dev` | 60 s | 620, at 59% of the core | 114% | 118% |
| | `server` | 30 s | 1,040 | **61%** | 80% |
| Batch delete of 1,000 keys | `dev` | 60 s | 100 | 115% | 114% |
| | `server` | 30 s | 130 | 92% | 93% |
| HEAD | `dev` | 20 s | 8,400 | **42%** | 48% |
| DELETE | `dev` | 20 s | 10,000 | **46%** | 50% |
| Copy of 4 KB | `dev` | 20 s | 2,400 | 83% | 83% |

**The goal of 80% is missed for small requests,** as the bound predicts. Before this change, small uploads had 47 and 67% in two runs, so no gain is shown there. Shares above 100% mean that the
capacity was measured too low. About 13% of the HEADs and copies got 404, in one run of keys that the set-up seems not to have written, and count neither as capacity nor as goodput. Large uploads were not measured.

With `server`'s options, the listings' first 10 s had waits of up to 5.5 s and seconds with almost no answer. That was not traced.

7,500 connections that repeat HEAD at once got about 200 answers per second for 30 s, and then 1,600, or 19% of the capacity. The storm from `homeward bench` recovered in 10 s at a load average of 360,
without a timeout, and stored about 150 uploads per second meanwhile. **So a short storm still takes nearly all of the goodput.**

**Cost.** While a loop is saturated, a refusal may come 500 ms later. An open-loop client with fewer than 4,096 connections then gets at least two refusals per connection and second, and queues the rest itself.
A storm that lasts over 30 s is refused about a quarter more slowly.

**Tests.** `RefusalPacerTest`, and `OverloadTest.answersEveryRefusalOfOnePassInOrder`. `RetryStormTest` passes the storm with the measured cost of a refusal. It remains an expected failure at 45 µs,
which stands for a slower core, an access log or temporary credentials.
