# A copy of a partly pending source crossed the link

Listed in the README's known issues, without a test or a finder. A large copy whose source began at home and was otherwise pending could get a 503.

**Cause.** `CopyService` chose one region for the whole copy from the source's first extent. Relays at home then fetched every pending byte across the link, within timeouts that assume a local read.

**Fix.** `CopyPlan` assigns each fragment to the region that holds it. New digests need all bytes in order, so the region with most of them computes those, and its timeout allows 128 KiB/s for the others.

An independent tester, a model that wrote none of the code, then showed the 503 with a source of over 64 extents. A lookup carries no more locations, so later fragments were assigned to their predecessor's region. The gateway now locates the other extents first, in one more round trip, within the fragment list budget.

**Test.** `ReadAndCopyTest.copiesEachPartOfMixedSourceInItsOwnRegion` and `computesDigestsOfMixedSourceWhereMostOfItIs`.

**Cost.** When a mixed source needs new digests, its nearby bytes are read twice, and the smaller share crosses the link once.
