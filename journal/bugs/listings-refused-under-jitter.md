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

**Remaining.** With a later change to the jitter's estimate, 3 of those 80 seeds failed, all where the delay's mean is 60 or 120 ms and its peaks exceed a yielding flow's longest target of 300 ms.
Once such a flow sheds, about 90% of it is refused while the delay stays above the usual one.

**Test.** `DelayedGatewayTest.refusesNoNewListingsBesideUploadsWhileItPauses`.
