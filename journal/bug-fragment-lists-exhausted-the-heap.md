# The fragment lists of downloads exhausted the heap

Found by an independent tester, a model that wrote none of the code.

**Symptom.** 2,500 slow viewers of a 500 MiB video ended a node with a heap of 1 GiB.

**Cause.** Each download kept its whole lookup result, up to 8,192 fragments and 64 extent locations, outside any budget.

**Fix.** `FragmentListBudget` gives each event loop 1/128 of the heap, at most 32 MiB. A download whose list does not fit keeps 64 fragments and four locations, and looks up the rest as it advances.

**Test.** `ReadAndCopyTest.boundsFragmentListsOfConcurrentDownloads`.

**Cost.** Past the budget, a download makes one lookup per 64 fragments, and the index still answers each with up to 8,192. Such a download fails at its next lookup if the object was replaced or home is unreachable. The sources of copies are not limited.
