# An overwrite fails a read beyond its prefetched pages

Open. Found by a model that reviewed the [prefetch](overwrite-failed-long-reads.md). It is shown only with a fake index and short pages.

**Symptom.** A key is replaced or deleted while a read has more than 64 pages, or 524,288 fragments, left. The read is cut off at the end of the pages that it holds, even within the grace period. So is a read whose prefetch lags behind on a slow link. It returns no wrong bytes.

**Cause.** The index deletes a version's fragment list at once.

**Why it is open.** An unlimited prefetch would let one read fill the budget, so that the largest objects could not be read at all. The index would have to keep replaced lists for the grace period, which needs a new table and an expiry command in the replicated state. That was not attempted.

**Narrowed.** A read now fetches beyond 64 pages while half of the budget is free, which leaves the other half to further reads. It
still fails if the overwrite comes before its prefetch has ended, or its list exceeds that memory. At a round trip of 180 ms,
the prefetch outlasts the first byte from about 110 pages on.

**Tests.** `ReadAndCopyTest.finishesReadBeyondThePrefetchedPagesAfterOverwrite` passes.
`finishesReadWhosePrefetchStillRunsAfterOverwrite` is expected to fail.
