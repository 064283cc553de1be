# A healed link is used late (open)

Found by an independent tester, a model that wrote none of the code.

**How it shows.** When a link returns from 20 Mbps to 1 Gbps, a backlog of 3 GB drains at 42 to 59% of
it on average. Release 0.1.0 reached 94%.

**Cause.** The pacer's model shows it too: the rate stays at the old capacity for 2 to 19 s, and then
fills the link within 4 s. On a slow link a probe's queue is long in time, so `ProbeSchedule` makes
the probes rarer, up to 19 s apart, and smaller.

**Tried.** A cap on the interval between probes. The table gives the seconds at the old rate in the
model, for a link that was slow for 30, 37 and 44 s.

| Longest interval | Steady link | 3 ms of jitter |
|---|---|---|
| 19.2 s, as released | 3, 6, 2 | 19, 9, 6 |
| 2.4 s | 3, 6, 2 | 23, 17, 11 |
| 1.2 s | 2, 2, 2 | 4, 12, 4 |

So the interval is not the whole cause; jitter probably ends the small probes before they grow. The
cap is not in the code.

**Test.** `PacerModelTest.fillsAHealedLinkWithinFiveSeconds`, which is expected to fail.
