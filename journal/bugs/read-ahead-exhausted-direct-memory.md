# Read-ahead exhausted the direct memory

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With eight event loops, 800 viewers of one video made a node run out of direct memory.

**Cause.** Each event loop had its own `ReadAheadBudget` of an eighth of the direct memory.

**Fix.** A node's event loops share one budget: an eighth of the direct memory, at most 1 GiB. Upload bodies and the cache of first bytes had the same mistake, with 128 MiB and 16 MiB per loop. Their limits now apply per node, and are at most a quarter of the direct memory and a sixteenth of the heap.

**Test.** `ReadAheadBudgetTest` checks the limit under concurrent use. `MemoryBudgetsTest` checks that two loops share the limit for uploads. No test checks that a real node passes one instance to all loops.

**Without the fix.** With a budget per reader, `readsAheadOnlyWhileOtherEventLoopsLeaveBudget` reads all 2 MiB
ahead although the shared budget is exhausted.

**Cost.** Two atomic updates per chunk. A node with several loops reads on demand at fewer concurrent downloads.

A node that also has the storage role uses [smaller shares](two-roles-exceeded-direct-memory.md).
