# `erase` reported "complete" before it had rewritten plaintext

**Found by** the seeded simulation, after other changes had shifted its schedule.

**How it showed.** After a complete receipt, three replicas still held a deleted object's plaintext (E4). The shard's leader had changed to a node whose clock was minutes behind.

**Cause.** The erasure makes released ranges due now, and waits for those that are due within a second. A range never becomes due by the cutoff of a running rewrite's lease, and the former
leader's clock had put that cutoff 150 s ahead. The erasure did not count those ranges.

**Fix.** It waits for the ranges that are due by the latest such cutoff.

**Cost.** After such a change of clocks the receipt is incomplete, and `erase` must be repeated.

**Tests.** `ErasureSimulationTest.completeErasureLeavesNoPlaintext` failed without the fix in that schedule. `PlaintextEraserTest` does not depend on one.
