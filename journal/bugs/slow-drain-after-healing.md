# A healed link was used late (partly open)

Found by an independent tester, a model that wrote none of the code.

**Symptom.** When a link returned from 20 Mbps to 1 Gbps, a backlog of 3 GB drained at 42 to 59% of
it on average. Release 0.1.0 reached 94%. On a machine with 35% CPU steal, another tester saw a download
stay below 10 Mbps for five minutes after a partition. That run was not traced, but the model shows the same.

Only a probe finds a faster link.

| Cause | Fix |
|---|---|
| Any delay above 1 ms ended a probe, and counted as its queue | A delay that ends before the lower rate could have had an effect is jitter. It ends no probe, and its mean peak is subtracted from a probe's queue. |
| Jitter still moved the plateau up to the current rate, which reset the gain to 0.8% | The plateau is restored |
| A probe's queue above 5.5 ms made probes up to 19 s apart, and slowed their growth | The backoff only shrinks the first steps, to 0.33%. It is off below 80% of the highest known capacity. |
| Long delay spikes ended probes before they could grow | Jitter with a mean peak above 8 ms raises the gain |
| The allowance for noise was at most 8 ms, so stronger jitter passed for a standing queue | It follows lasting jitter, up to 60 ms |

More frequent probes also met the overbooking that follows a sender's pause more often, which raised the
p99 of `PAUSES` from 12 to 14 ms. So a shortfall above 15% no longer raises the overbooking faster.

**Result and cost,** in the model. "Before" has only the first fix and the 80% rule. The loss is the unused link
time in the 25 s after a rise from 100 Mbps to 1 Gbps, as the median and the worst of eight seeds. The queue is
what a commit meets at p99 on a full, unchanged link, as the mean of twelve.

| Link | Seconds lost before | After | Queue before, ms | After |
|---|---|---|---|---|
| `STEADY` | 3.5, 3.8 | 3.4, 3.6 | 3.8 | 3.7 |
| `JITTER` | 4.5, 7.8 | 4.1, 4.4 | 7.1 | 7.5 |
| `TOKEN_BUCKET` | 22.5, 22.5 | 4.9, 5.4 | 6.9 | 6.6 |
| `AVERAGED_SHARES` | 16.0, 22.6 | 3.9, 5.0 | 7.1 | 9.8 |
| `DELAY_SPIKES` | 22.3, 22.4 | 5.0, 10.3 | 3.6 | 4.8 |
| `PAUSES` | 8.2, 22.5 | 4.1, 4.7 | 12.6 | 11.0 |
| `SATURATED_CPUS` | 22.4, 22.6 | 5.7, 6.9 | 31.4 | 39.9 |

Against 0.2.0, "before" had already cost up to 1.7 ms at the full rate, and up to 7 ms while a link is degraded.
With stalls and spikes of 30 to 80 ms, a rise from 4 to 300 Mbps took over 90 s in 19 of 32 runs, and now takes 7 to 14 s.

**Very slow links.** The browser check once waited over 180 s for a link that had healed from 2 Mbps, and traced
clusters stayed near 1.2 Mbps for over a minute. A step of 0.8% is then so few bytes that noise ends the probe first.
A step is now at least 160 kbps, which changes only links below 50 Mbps. In 32 runs of the model, the time to reach
20 Mbps fell from 5 to over 120 s to 3 to 7 s. The queue at p99 on the 2 Mbps link rose from about 20 ms to 30 to
100 ms. The test is `recoversFromTwoMbpsWithinTwentySeconds`.

**Tried.** A cap of 1.2 s on the interval alone left 4 to 12 s under jitter. With a backoff of at most 4 it gave
`TOKEN_BUCKET` a queue of 8.7 ms. A gain of 100% far above the plateau saved only 0.7 s, for a larger overshoot.
Raising the gain from 4 ms of jitter on doubled the queue of `DELAY_SPIKES`, and so did a fixed allowance of 60 ms.

**On a local cluster** the tester's case still misses its 85%. One run on four cores that also ran a build and other
loads drained at 73%, against 36 to 69% before under other loads. It has not been run on an idle machine.

**A second fix** is in [recovery-of-the-drain.md](../decisions/recovery-of-the-drain.md). It also mends the case with 20 ms of
jitter and processes that are stalled for 30% of the time, where that rise took 14 to over 90 s.

**Caused by the fix.** A third tester slowed a link from 100 to 20 Mbps on starved cores. In three of four
runs, small uploads then took 120 to 160 ms beyond their round trip for 20 s or more. In the model, the larger
allowance for noise left the queue full at 40 ms of jitter, and the smaller one can all but stop
the drain. Pooling the senders' delays fixed it for three or more senders (`emptiesTheQueueOfASlowedLinkUnderLastingJitter`).

**Seeds.** `PacerModelTest` depended on its seed for two reasons. Jitter stopped a probe at random, which is this
bug. And a score of one short run is a small sample: a p99 over 30 s is one event of 300 ms, and the random
workloads spread the utilization by about one point. So other seeds can miss the bounds: 2 of 24 in
`givesReadsASixthOfAContendedLink`. Bounds on the mean of five seeds were undone as less strict.
With the present pacer that test passes with all of 40 seeds, and now runs 24. Of six other seeds for the whole class, two fail: both in
`fillsALinkThatHealsToANewHighestRate` with backpressure, and one also with a queue of 12.3 ms instead of 12 at 10 Mbps.

**Tests.** In `PacerModelTest`: `fillsAHealedLinkWithinFiveSeconds`, `returnsToItsFormerRateWithinSixSeconds`,
`continuesAProbeThroughJitter`, `findsANewHighestRate*` and `recoversFromALowRateUnderLastingJitter`.

**Without the fix.** With the former rate controller, `fillsAHealedLinkWithinFiveSeconds` uses 2% of the
healed link instead of over 85%, and seven other cases fail too.
