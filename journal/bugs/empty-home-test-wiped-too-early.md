# The test of an empty home wiped its disks too early

**Found by** CI, in one of two full runs.

**How it showed.** `EmptyHomeIT` waited in vain for two shards without a log. Both had started empty by themselves.

**Cause.** The test wiped all five voters about a second after their first election. The map records a shard's first leader only afterwards, and until then the shard counts as new. `homeward dev` waits for that record only in the first home.

**Fix.** The test first waits for the record. Its faults, timeouts and assertions are unchanged.
