# An overwrite failed a read beyond its prefetched pages

Found by a model that reviewed the [prefetch](overwrite-failed-long-reads.md). It is shown only with a fake index and short pages.

**Symptom.** A key was replaced or deleted while a read had more than 64 pages, or 524,288 fragments, left. The read was cut off
at the end of the pages that it held. It returned no wrong bytes.

**Cause.** The index deletes a version's fragment list at once. A read started after 20 s of fetching one page per round trip, or
with 64 pages if half of the budget was in use.

**Fix.** `FragmentListLoader` loads the whole list before the first byte, 16 pages at a time, so a running read needs no page from
the index. A list that does not fit in the budget gets `SlowDown`, and one that takes 50 s gets a 503.

We had assumed that the largest objects' lists cannot fit. By calculation, 5 TiB in chunks of 2 MB are 2.7 million fragments: 330 pages,
about 75 MB and 21 round trips. The default budget is 512 MiB.

**Rejected on paper.** Keeping replaced lists in the index needs a table and an expiry command. It would also keep the parts'
secrets after a delete, and the index would have to retain the ranges that the gateway has not yet seen.

**Tests.** `ReadAndCopyTest.finishesReadOfManyPagesAfterOverwrite`, which failed with 200 pages, and
`DownloadRetryTest.finishesLongListOfReplacedVersionWithoutIndexOrSpareMemory`. That replaces four tests of page lookups
[during a download](download-truncated-by-a-page-lookup.md), which no longer exist.

**Cost.** A gateway with a heap below about 1 GiB serves the largest objects only in ranges.
