# The fragment lists of downloads exhausted the heap

Found by an independent tester, a model that wrote none of the code.

**Symptom.** 2,500 slow viewers of a 500 MiB video ended a node with a heap of 1 GiB.

**Cause.** Each download kept its whole lookup result, up to 8,192 fragments and 64 extent locations, outside any budget.

**Fix.** All event loops share one `FragmentListBudget` of an eighth of the heap, for downloads and the sources of copies. A request whose list does not fit gets `SlowDown` before its first byte. Lists of up to 8 KiB are not counted, so viewers of large videos cannot block reads of small objects.

**Tried and failed.** Past the budget, a download first kept only 64 fragments and looked up the rest as it advanced. That lookup fails as soon as the key is overwritten, although a running read must survive an overwrite for a minute. Another independent tester showed it on real processes.

A third tester filled the budget with 526 viewers of one video, so that another access key got `SlowDown`. A key now leaves a quarter of what it holds free for others.

**Test.** `MemoryBudgetsTest`.

**Without the fix.** With a budget that refuses nothing, `MemoryBudgetsTest` fails because the excess reads
get no `SlowDown`.

**Cost.** The budget limits the concurrent viewers of objects with many fragments. In the tester's scenario, the node survived, but served under 100 of 2,500 viewers until they [shared their list](viewers-each-held-the-fragment-list.md).

The [later pages](overwrite-failed-long-reads.md) of a list count against the same budget.
