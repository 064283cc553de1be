# A healed link was used late (partly open)

Found by an independent tester, a model that wrote none of the code.

**Symptom.** When a link returned from 20 Mbps to 1 Gbps, a backlog of 3 GB drained at 42 to 59% of
it on average. Release 0.1.0 reached 94%.

**Causes.** Only a probe finds a faster link.

1. Any delay above 1 ms ended a probe, so under jitter a small probe never grew.
2. Jitter counted as the probe's queue. Above 5.5 ms that makes probes rarer, up to 19 s apart, and smaller.
3. On a slow link, the same bytes make a longer queue, so a degraded link was probed least.

**Fix.** A delay that ends before the lower rate could have had an effect is jitter. It ends no probe,
and its mean peak is subtracted from a probe's queue. Probes are not backed off while the capacity is
below 80% of the highest that was measured, or of the 50 Mbps assumed for an unknown link.

**Tried.** A cap of 1.2 s on the interval alone left 4 to 12 s under jitter, because of the first cause.

**Result and cost,** in the model. The time is the median and the worst of ten seeds until 85% of the
link is used, measured up to 30 s. The queue is what a commit meets at p99 on the slow link, as the mean
of eight seeds.

| Link | Change | Seconds before | After | Queue before, ms | After |
|---|---|---|---|---|---|
| `STEADY` | 20 Mbps to 1 Gbps | 6, 8.5 | 6, 6.5 | 6.1 | 6.5 |
| `JITTER` | the same | 27, over 30 | 6, 6.5 | 6.5 | 9.7 |
| `SHARES` | the same | 9, over 30 | 5.5, 6 | 8.4 | 10.5 |
| `TOKEN_BUCKET` | the same | over 30 | 6, 7 | 4.6 | 11.6 |
| `JITTER` | 1 Gbps to 200 Mbps and back | 11, over 30 | 4, 5.5 | 5.4 | 7.5 |
| `TOKEN_BUCKET` | the same | 14, over 30 | 4, 5 | 4.3 | 10.3 |
| `AVERAGED_SHARES` | a fifth and back | 26, over 30 | 3.5, 4.5 | 5.5 | 10.5 |

So commits wait up to 7 ms longer at p99 while a link is degraded. At the full rate they wait up to
1.7 ms longer in the scenarios with jitter, and no longer in the others.

**On a local cluster** the tester's case still misses its 85%. On a machine with several runnable threads
per core, three runs drained at 36, 47 and 69%, against 50% in one run before the fix. The last run was
traced: the rate rose from 20 to 900 Mbps within 8 s, and then stayed near 836. Whether the link simulator
lacked CPU or stalls backed the probes off is not known. It has not been run on an idle machine.

**Open.** Behind a token bucket or averaged shares, a link above 40 Mbps that becomes faster than
its coordinator has ever seen it still takes 10 to over 30 s.

**Seeds.** `PacerModelTest` depended on its seed for two reasons. The first cause struck at random: with
seed 6, `ONE_SLOW_MACHINE` stayed at 82% for 35 s and then overshot. Now 40 seeds reach at least 98.6%.
And the bounds of the `CHANGING_*` scenarios lie within the spread of their random workloads, about one
point of utilization, so other seeds can still miss them. One seed always gives the same run.

**Tests.** In `PacerModelTest`: `fillsAHealedLinkWithinFiveSeconds`, `returnsToItsFormerRateWithinSixSeconds`
and `continuesAProbeThroughJitter`. `findsANewHighestRateBehindATokenBucket` is expected to fail.
