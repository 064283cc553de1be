# An overwrite failed the read of an object with over 8,192 fragments

Found by a model in the code, during the work on the [fragment list budget](fragment-lists-exhausted-the-heap.md).

**Symptom.** A download or copy failed at its next page of fragments once the key was overwritten or deleted, even within the grace period.

**Cause.** The index deletes a version's fragment list at once, and keeps only its bytes. The gateway looked up each page when it reached it.

**Fix.** `PagePrefetcher` holds up to 64 further pages, serialized, and fetches one more for each that the read consumes. A read needs only what it can consume in the grace period, so this bounds memory for any object size: 524,288 fragments last for a minute at 8,700 per second. The queue is filled before the first byte, or for 20 s and then in the background. An overwrite before the first byte restarts the read with the new version, at most twice.

The pages count against `FragmentListBudget`. If they do not fit, the request gets `SlowDown` before its first byte. A running read keeps its reservation, so new reads cannot shrink its queue.

Keeping replaced lists in the index was rejected on paper: it needs a new table and an expiry command in the replicated state.

**Test.** `ReadAndCopyTest.finishesReadOfSeveralPagesAfterOverwrite` and its neighbours, and `MemoryBudgetsTest`. They use a fake index with short pages.

**Cost.** The first byte of such a read takes one more round trip per page, and the budget admits fewer of these reads. Reads of up to 8,192 fragments are unchanged.
