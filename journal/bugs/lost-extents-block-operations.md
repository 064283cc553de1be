# Lost extents blocked a decommission and a rolling restart

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `node decommission` of a healthy node never ended while it held a replica of a lost extent.
With 1,204 lost extents in one shard, `status` showed 540 as under-replicated, and `rolling-restart`
waited for their repair.

**Cause.** No task moves a lost extent, but its replicas counted as left to move. The statistics examined
1,024 replicas of each failed node, and counted all others as under-replicated.

**Fix.** Both figures omit lost extents. An extent that is only unreadable still holds back a decommission,
since a disk may return, and the progress message says how to resolve that. When the counts come from
a sample, `status` says which bounds they are, and shows a count of 0 unavailable extents as unknown.

**Tests.** `lostExtentsBeyondTheSampleAreNotUnderReplicated`, `survivingReplicasOfLostExtentNeedNoEvacuation`
and `marksCountsFromASample` in `LossReportTest`.

**Without the fix.** With lost extents counted, the first test finds 228 under-replicated extents, and the
second finds replicas left to move on eight nodes.

**Cost.** A decommission gives up the node's replicas of lost extents, with any bytes that they still served.
