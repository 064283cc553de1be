# The count of under-replicated extents omitted home prefixes

Found by a developer, a model, from the code. A simulation test reproduced it.

**Symptom.** While its nearby region was down, an extent's first bytes were only in its prefix at home. If that lost a replica, the count stayed 0, so
`node remove-lost` and `rolling-restart` did not wait for the repair.

**Cause.** The count examined only the placement.

**Fix.** It includes sealed extents whose prefix has a replica that is damaged or on a failed node. The stored flags do not cover damaged prefixes, so it looks for those
among the unreadable extents and each region's 32 oldest pending ones per shard. Later extents of a backlog get no prefix.

**Cost.** Each status reads those 32 rows twice.

**Test.** `StreamTest.degradedPrefixIsUnderReplicatedUntilItsRepair`.
