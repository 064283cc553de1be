# Compactions can stall in a home whose headroom a repair has filled

Open. The cause is not known.

**Symptom.** `FullHomeRepairTest.compactsAfterRepairAtFeatureVersion2HasFilledTheHeadroom` failed for eight nodes, two of them lost. In that
test, repairs fill the whole headroom, as release 0.2.0 let them. Extents with released bytes were then not compacted, in 900 virtual seconds either.
The test ends at that assertion, so it did not read their bytes.

**Trigger.** Commit 0d299620 changed only when the scrubber reads, and so the run's schedule. With that one file reverted, the test passes. That is
no fix: the test passes with its present schedule, and the stall probably remains possible under others.

**To reproduce,** take `Scrubber.java` from that commit. The test should then get several seeds.
