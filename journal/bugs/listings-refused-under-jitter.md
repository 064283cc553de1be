# Listings below capacity get SlowDown on hosts with jitter

Found by an independent tester, a model that wrote none of the code. Open. One gateway takes 200 uploads/s, then also 60 listings/s, and is paused for 300 ms every 2 s. On a loaded machine 42% of the listings got `SlowDown` in one run, and none in another. 0.2.0 refused 28%.

**Cause.** Reads and listings that surge beside uploads yield to them: `Flow` then aims for the uploads' usual delay plus 7 ms. Where the delay exceeds that by itself, the limit falls to its minimum, and the refusals keep the flow yielding.

**Tried, in virtual time.**

| Change | Result |
|---|---|
| None | 2,043 of about 2,400 listings are refused |
| Jitter raises a yielding flow's target too | 2,124 |
| A flow stops yielding once it admits half of its arrivals | 2,043, and `stopsRefusingNewListingsBesideUploadsAfterStall` fails |

A fix must find out whether the delay falls when the flow yields, without exposing uploads to a real storm.

**Test.** `RequestAdmissionTest.refusesNoNewListingsBesideUploadsOnHostWithJitter`, expected to fail.
