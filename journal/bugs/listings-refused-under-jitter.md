# Listings below capacity got SlowDown on hosts with jitter

Found by an independent tester, a model that wrote none of the code.

**Symptom.** One gateway takes 200 uploads/s, then also 60 listings/s, and is paused for 300 ms every 2 s. On a loaded machine about 60% of the listings got `SlowDown`, and in one run 15% of the uploads.

**Cause.** Reads and listings that surge beside uploads yield to them: `Flow` then aims for the uploads' usual delay plus 7 ms. Where the delay exceeded that by itself, the limit fell to its minimum, and the refusals kept the flow yielding.
The uploads were refused because [every delay counted as a queue](../decisions/delays-without-load.md).

**Fix.** A yielding flow whose queue is half a second old and still grows tries a higher limit before it sheds. Its target becomes the standing delay plus 100 ms, and its limit grows quickly while the index reports no queue.
A fixed pool of connections does not grow, and keeps yielding. A flow that has shed makes no such attempt for 30 s.

**Tried.**

| Change | Result |
|---|---|
| Jitter raises a yielding flow's target too; or it stops yielding once it admits half of its arrivals | Model: no gain |
| Only a delay that has stood for 500 ms lowers its limit | The model passed, but its delay never stood above the usual one. The real case still failed. |
| The higher target alone | Real: 236 of 2,400 refused. Model with a changing level of delay: 11 of 80 seeds failed, since a limit of two grows too slowly. |
| Also the quick increase, whatever the index reports | Model: 2,284 uploads refused at the onset of a storm of reads |
| The quick increase only while the index's delay is below 50 ms | Model: none of 80 seeds fails. Real: none of 2,400 listings and 10,000 uploads refused. But a storm just above the capacity alternates between queueing and shedding, and kept the higher target: the uploads' p99 was +208 against +94, and +473 against +79 in the model. |
| **The higher target too only then, and not after shedding** | Model: none of 80 seeds fails. Beside 1.2, 1.5 and 2 times the capacity the uploads' p99 is +156, +119 and +170, against +79, +258 and +89 without any attempt. |

**Cost.** Until a storm of reads sheds, which takes 1 to 2 s, it may add up to 300 ms to the uploads' delay.

**Runs of the final build.** Two refused nothing, one of them on reserved cores. An earlier one, at a load average of about 130, had 69% of the listings and 38% of the uploads refused, and 249 uploads timed out.
Its cluster was probably short of cores; that was not traced.

**Second cause.** 9 of 400 runs of the model still refused listings, all at a mean delay of 120 ms. The raised target ended at 300 ms, so a higher peak stopped the attempt.
The flow also shed after 1 s instead of 2, because the rate to which it had yielded predicted that its queue would not drain.

**Second fix.** The raised target may reach 1 s, as for other flows, and no drain time is predicted meanwhile. None of 2,000 runs (four delays, 500 seeds) refuses anything.

| Tried | Runs that refuse, of 400 |
|---|---|
| A target above 300 ms only for a delay that remained at the lowest limit | 4 |
| Also for one that remained while the throughput was below its peak | 1 |
| That, without the prediction | 0, but a storm would keep that target for seconds after it sheds |
| **Any target up to 1 s until the flow sheds, without the prediction** | 0 |

**Its cost.** A storm of reads whose delay is not in the index sheds after up to 2 s, and its target grows by 100 ms per half second until then.

**Remaining.** If a stall of several seconds makes a new flow of listings shed, and the delay then stays above the usual one, over 90% of it is refused until the usual delay has followed, which is an average over a minute.

**Test.** `DelayedGatewayTest.refusesNoNewListingsBesideUploadsWhileItPauses`, with 100 seeds for each delay.
