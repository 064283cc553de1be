# The drain after a slow link heals

**Problem.** `benchmarks/drain.sh 1500KB 3GB 180ms 1000Mbps` on a quiet machine, release 0.3.0, one run: the link's use in each second was
2, 2, 2, 6, 18, 73, 83 and 93%, and 92.1% from then on. So there were two losses, and the model showed only the first.

## The steady rate

A trace of the coordinator showed the capacity at 98 to 99% of the link. But whenever one or two of the five senders had no bytes
for a moment, the granted rate fell to 66 to 88%. The cause was the cap that lets a sender grow only as the others' mean rates fall.
It exists for links that limit each machine, and costs more on a real cluster than in the model, whose senders run dry less often.

The cap now applies only within a minute after the senders' queues have differed for 200 ms. Worst of three seeds:

| Cap | `CHANGING_SENDERS` | At 10 Gbps | `CHANGING_SHARES` | `CHANGING_AVERAGED_SHARES_10_GBPS` |
|---|---|---|---|---|
| Always | 95.7%, 9.4 ms | 97.1% | 94.7%, 6.3 ms | 98.8%, 11.0 ms |
| Never | 97.9%, 8.6 ms | 98.4% | 90.6%, 29.1 ms | 98.0%, 30.4 ms |
| After unequal queues of any senders | 95.6%, 8.9 ms | 97.1% | 96.1%, 6.9 ms | 98.7%, 13.3 ms |
| Of active senders, 100 ms, kept for 8 s | 96.2%, 8.1 ms | 97.5% | 93.9%, 14.7 ms | 98.9%, 10.5 ms |
| **Of active senders, 200 ms, kept for a minute** | 97.9%, 8.6 ms | 97.1% | 96.2%, 6.5 ms | 98.7%, 13.3 ms |

With 48 senders the cap still engages behind one queue, probably during the first overshoot. That was not traced.

## The recovery

A degraded link that carries 2% more than its plateau now gains four times its distance from it. It stops at the highest rate that
a queue has confirmed, or triples at most if there is none. The figures are the seconds of link time lost in the 15 s after a rise
by 50 times, as the mean of four seeds, and the p99 queue of the worst second.

| | `STEADY`, former rate known | Unknown | `JITTER`, known | `SATURATED_CPUS`, known |
|---|---|---|---|---|
| Before | 4.5 s, 100 ms | 4.4 s, 100 ms | 4.4 s, 100 ms | 6.8 s, 100 ms |
| Only higher limits of the gain (3, or 1 if unknown) | 3.5 s, 61 ms | 3.9 s, 100 ms | 3.4 s, 51 ms | 4.4 s, 32 ms |
| **Also the steeper start** | 2.9 s, 69 ms | 3.0 s, 100 ms | 2.8 s, 44 ms | 3.8 s, 36 ms |

The queue on the link while it is slow rose from 6 to 7 ms. Under averaged shares it rose from 15 to 27 ms.

**Still missed.** A link that heals to a rate that it never had fills its queue once, for under a second.

**Not built.** Packet trains would measure the rate with a bounded queue. TCP's own pacing and token buckets both hide them, so they
would need datagrams and a way to learn that a link lies.

## On a quiet machine

One run of the same command after both changes: 2, 2, 3, 32, 94 and 89%, and a steady 92.3%. So the rate returns after 4.2 s instead of 5.9, but
**the steady rate has not improved.** It was 95 to 99% from the ninth to the fourteenth second, and about 91% afterwards. Whether the cap
engaged then was not traced.

## The steady rate again

A trace of the coordinator, five times a second, on 12 cores of a busy machine, showed two losses.

- **The cap had engaged behind one queue,** during the first overshoot: a sender that had just joined noticed the queue later than the others.
  With one of five senders idle, the granted rate was then 81 to 86%. A queue of over 20 ms that all senders meet within 20% now ends the cap.
- **Senders asked for twice what they could use.** Their demand was their bytes over half a report interval. Two sources had most of the workers'
  windows, and three kept running dry, so 99% were granted and 87 to 93% sent. Copies now ask for their bytes over a whole interval.

| One run each | Each second, % | Steady |
|---|---|---|
| Before | 2, 7, 82, 74, 90, 90, 97, 94 | 92.3% |
| Both changes; not measured separately | 2, 2, 10, 88, 69, 85, 93, 94, then 96 to 100 | 96.7% |

Writes on a slow link now have 1,400 bytes instead of 2,048. That lowered the mean p99 queue of `RATE_10_MBPS` over 14 seeds from 11.4 to 11.2 ms.

**The recovery is still missed.** In the trace, probes of 0.8% need 1 to 1.5 s to carry 2% more than the plateau, and the climb takes 1.5 s, in which the
senders wait for the workers' windows. The overshoot then leaves the capacity at 84%, and a second probe takes 2 s. Larger first probes would lengthen the queue
of every slow link. Letting the capacity rise during a growing queue without loss changed the lost link time by −0.3 to +0.1 s in the model, and was removed.

## A full queue under jitter

With 40 ms of jitter, probes gain 25 to 45% so that jitter cannot end them, and each fills the queue. Eight seeds; the link falls from 100 to 20 Mbps, and later heals.

| Variant | Seeds with a p99 queue below 60 ms | Cost |
|---|---|---|
| Unchanged | 0 | None: 85 to 91% from 15 s after the healing |
| The gain starts at 0 after every queue, and returns within 8 s | 8 | 19 to 69% of the link after a start |
| Only after a loss and a later long queue at the same capacity | 8 | Seven seeds stay at 20% after the healing, because jitter renews the evidence |
| The delay filter's window grows with the noise, to 300 ms | 4 | One seed at 48% after a start |
| The last two together | 7 | All heal, but under jitter of 5 ms on saturated CPUs, a tenfold rise reaches a mean of 83% instead of 92% |
| The same, from a higher noise on | 8 | Four seeds at 30 to 53% after the healing |

None was kept. A queue of 60 ms is within that jitter, so every variant that avoids it sometimes takes jitter for the link's limit. The drain's rate is a promise, and
commits on such hosts are late anyway.

**Solved by pooling the senders.** All those variants kept the 70th percentile of the senders' queues, which is the worst statistic under jitter. Jitter only adds delay and differs between
senders, so the lowest delay of five has a fifth of the noise. The coordinator now uses it while three or more active senders each subtract over 8 ms as noise.

| The link's queue | p99 queue at 20 Mbps, eight seeds | Link used at 100 Mbps |
|---|---|---|
| 70th percentile | 100 ms in all | 89 to 94% |
| The lowest delay, less a fifth of one sender's allowance for noise | 18 to 68 ms | 41 to 98% |
| **Less two fifths** | 29 to 52 ms | 84% once, else 96 to 99% |
| The second lowest, less three fifths | 31 to 56 ms | 51 to 99% |

Fewer than three active senders still fill the queue under such jitter. With more, about one interval of 10 s in twenty still has a full queue.

## A model of sockets

The model dropped what a full queue could not take. The local simulator, and any TCP proxy, leave those bytes in sockets. With that added (`hasBackpressure`), the model showed the
dip after the overshoot that real runs had, and a new bug.

- **The dip.** The queue stays flat while the sockets drain, so the link seems to deliver only what is being sent, and the capacity fell to 79%. But a link is busy from a queue's start to its
  end, so the mean rate of that period measures it. The capacity now rises to that mean.
- **A standing queue.** After a start above the capacity, a queue of 10 to 20 ms stayed in some seeds. One rule took it for the end of a longer queue, and another kept the capacity at half the
  plateau, 5% too high. After 8 s the queue counted as the path, and so on until it was full. The first rule now needs a falling queue, and the second a long one.

A link heals from 20 Mbps to 1 Gbps. The figures are the seconds of link time lost in 8 s, as the mean of six seeds, whose noise is about 0.2 s. Each row includes the earlier ones.

| | Unknown rate | Former rate known | Unknown, sockets | p99 queue at 20 Mbps |
|---|---|---|---|---|
| Before | 3.2 | 2.7 | 4.1 | 5 ms; 46 with sockets |
| Both fixes; growth ignores 15 ms of queue, not 60 | 3.2 | 2.7 | 3.0 | 5 ms |
| Pulses every 0.3 s, twice the slope, a window of 0.1 s during fast growth, and no overbooking for a falling rate | 2.0 | 1.9 | 2.2 | 7 ms |
| **Recovery from 1.5% above the plateau** | 1.8 | 1.7 | 2.1 | 7 ms |
| Not kept: growth ignores only 6 ms | 1.8 | 1.8 | 2.1 | 7 ms |
| Not kept: pulses of 4 ms, recovery from 1%, three times the slope | 1.8 | 1.5 | 1.9 | 8 to 9 ms; 17 under `JITTER` |

A pulse sends 3% too much for 0.1 s and then stops without waiting for feedback. So it queues hardly more than the former probe, and answers after 0.35 s instead of 1.2.
The fourth second now delivers 92 to 99% of the link, against 40 to 89%. A tolerance that follows the measured jitter gained nothing.

On a draft, `SATURATED_CPUS`, `TOKEN_BUCKET` and `AVERAGED_SHARES` gained 0.7 to 1.3 s. `PAUSES` still lost 3.5 s instead of 4.3, and `CHANGING_SHARES` 3.7 s, as before.
`DELAY_SPIKES` loses 3.0 s instead of 3.4: jitter can hide a pulse's queue and fake a recovery, so such links get no pulses. The p99 queue of
the slow link rose from 14 to 22 ms under `PAUSES`, and from 37 to 44 ms under `SATURATED_CPUS`.

A worker's window also doubled per round trip, while the pacer triples. It now triples while units take less than a third of its target latency. In virtual time it
reaches 138 MB instead of 44 MB, 600 ms after its first step.

**What limits it.** Feedback takes a round trip and the filter's 50 ms. Tripling per step, a rise by 50 times takes 1.1 s, after up to 0.6 s until the next pulse and 0.7 s of confirmation. Without a former
rate to stop at, the last step queues over 25 ms for 0.7 to 1.2 s; with one, for 0.2 s. Growth slow enough for 25 ms, 10% per step, would take 10 s.

## Two regressions that all tests had passed

A trace of a detour and more seeds showed them after the first commit.

| Case in the model | Before | First commit | Now | Cause |
|---|---|---|---|---|
| Seconds lost by a first backlog, after 20 s of light use with spikes of 20 ms | 1.8 | 6.5 | 1.7 | Ignoring only 6 ms let a spike end the start, and set a plateau at 50 Mbps |
| The same with spikes of 40 ms | 7.9 | 7.8 | 4.6 | Any first delay set a plateau. A brief one on a lightly used link no longer does. |
| Link used 15 s after a healing, on starved machines; worst of 20 seeds | 51% | 3% | 69% | Senders compared their own noisy queue with the pooled one, and limited themselves |

Requiring a used link for every queue, not only the first, left wrong plateaus in place and failed three tests.

The cap for queues per machine also engaged behind one queue, in one seed of twelve, and cost 2.6 points. A sender whose first probes met a queue took it for the path, and so reported none. It now reports
only after that queue has ended. Wrong guesses were the end of a long queue, and outdated reports; ending the cap on a common queue of 8 ms cost `CHANGING_SHARES` a p99 of 29 ms. In one real run at a load average
of 180 the cap engaged all the same, and the drain held 88%.

## On a quiet machine again

`SMALL_RATE=100 benchmarks/drain.sh 1500KB 3GB 180ms 1000Mbps`, one run each, with the first commit's pacer. The clock now starts when `dev link` returns, not at the first status, which was up to a second later.

| The healed rate | Each second, % | Steady | p99 of small uploads |
|---|---|---|---|
| Known (`KNOWN_RATE=1`) | 2, 56, 97, 99, 94, 98 | 96.2% | +21 ms |
| Never seen | 2, 59, 93, 99, 98, 97 | 97.3% | +101 ms |

So the target is met for a link that returns to its former rate. For a new rate the drain meets it, and the uploads miss it by the one overshoot that is explained above.
After a partition of 25 s, a link of 100 Mbps on a busy machine carried 100, 98 and 96% in the first three seconds that were sampled.

A later run of the tester's case, on 12 cores of a busy machine, drained 2.99 GB in 27 s after a rise from 20 Mbps to 1 Gbps. Less the 3 s that it allows for the rise, that is 100% of the link.
An earlier run had reached 91%. Nothing was changed for it.
