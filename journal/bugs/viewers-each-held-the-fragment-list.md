# Each viewer fetched and held the whole fragment list

Found by two independent testers, models that wrote none of the code.

| Case, on `homeward dev` | Served before | After |
|---|---|---|
| 2,500 slow viewers of a 500 MiB video with short fragments | 72 | 2,500 |
| 20 simultaneous remote reads of an object with several pages, at 20 Mbps | 15; the others got `ServiceUnavailable` | 20 |
| 60 such reads at 100 Mbps | 28; the others got `SlowDown` | 35 |

**Cause.** Every read reserved over 1 MB of the [budget](fragment-lists-exhausted-the-heap.md) for its own copy of the list, and looked up every later page itself. Those replies filled the link, and one timeout failed the read.

**Fix.** One access key's downloads of the same span of a version share a `SharedFragmentList` across event loops. Each still makes its own linearizable lookup, and the digest of that reply selects the list. A later page is fetched once. The readers are charged for at most the whole list, and their streams use views of its pages. A page lookup that times out while home answers is repeated, up to four times.

**Test.** `MemoryBudgetsTest.viewersOfOneVersionShareItsListAcrossLoops` and `simultaneousViewersLookUpEachLaterPageOnce`; `ReadAndCopyTest.repeatsPageLookupThatTimesOutWhileHomeAnswers`.

**Limits.** Each reader is charged in full until one has fetched the last page, which causes the refusals in the table's last row. Different ranges and the sources of copies share nothing.

**Cost.** A SHA-256 of the lookup's reply for each download whose list is counted in the budget.
