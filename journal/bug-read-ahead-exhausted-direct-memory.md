# Read-ahead exhausted the direct memory

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With eight event loops, 800 viewers of one video made a node run out of direct memory.

**Cause.** Each event loop had its own `ReadAheadBudget` of an eighth of the direct memory.

**Fix.** A node's event loops share one budget: an eighth of the direct memory, at most 1 GiB.

**Test.** `ReadAheadBudgetTest` checks the limit under concurrent use. No test checks that the loops share one instance.

**Cost.** Two atomic updates per chunk. A node with several loops reads on demand at fewer concurrent downloads.

**Still open.** `gateway.max_buffered_bytes` applies per event loop, and is not checked against the direct memory.
