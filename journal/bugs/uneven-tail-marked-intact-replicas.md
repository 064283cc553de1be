# An interrupted append had intact replicas marked as damaged

Found by an independent review by a model, from the code. A simulation test reproduced it.

**Symptom.** A writer died or was cut off while an append had reached one of three replicas. The other two had every committed byte,
but were marked as damaged. That ended a cut-off session, outlasted the seal, and made `status` and `remove-lost` report objects at risk.

**Cause.** `UnattendedExtentMonitor` required the length of the longest replica, which includes uncommitted appends.

**Fix.** For a short replica it asks all shards for the extent's committed ranges, and marks the replica only if it lacks some. While a shard
is unavailable, the replica is only a suspect in the leader's memory: it gets a prefix copy, and is compared with the sealed length later.
A missing or corrupt replica is still marked at once. Clearing the marks at the seal would have needed a new command, and left the other effects.

**Cost.** An unattended extent with uneven replicas causes one query per shard every 2 s.

**Tests.** The three tests of `UnattendedExtentTest` that use `writeExtentWithUnevenTail`.
