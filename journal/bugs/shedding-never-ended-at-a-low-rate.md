# A flow of listings kept shedding after the overload

Found while measuring the fix for [expired frames](expired-frames-exhausted-direct-memory.md), by the model that wrote it.

**Symptom.** From 5 to 10 s after an overload, a quarter to a third of four listings or batch deletes per second still got `SlowDown`.

**Cause.** A flow may start two such requests in one pass of its event loop. The count was reset only after an arrival had found it
exhausted, however much later. A shedding flow refused that arrival, and each refusal prolonged the shedding.

**Fix.** While a flow sheds, the start that exhausts the quota schedules the next pass. It costs nothing.

**Test.** `RequestAdmissionTest.stopsRefusingFewListingsAfterAnOverload`: 190 of about 600 listings were refused without the fix.
