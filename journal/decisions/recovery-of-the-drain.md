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
