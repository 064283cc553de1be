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
