# Unreadable extents were called lost

Found by an independent tester, a model that wrote none of the code.

**Symptom.** All nodes started while their extent directories gave `EIO`. `status` said "31 extents are lost", and the
manual said to upload or delete what `lost-keys` lists. After a clean start, all 80 objects were intact.

**Cause.** An extent's row distinguishes `unreadable`, which a repair clears, from `lost`, which is final. `status`,
`lost-keys`, `locate`, `fsck`, `HomewardExtentsLost` and the last line of both `remove-lost` commands merged the two.

**Fix.** An unreadable extent counts as unavailable, which still pages, and has its own warning and `fsck` line.
`locate` says `UNREADABLE`, and `lost-keys` adds `"may_recover":true`.

**Rejected.** Calling such an extent lost unless one of its nodes reports a disk fault: that is wrong between the clean
start and the repair, and for a node that started on the wrong disk. Omitting its objects from `lost-keys`: if the files
were deleted, nothing else names them.

**Tests.** `UnreadableJournalTest.reportsTheExtentAsUnreadableAndNeverAsLost`,
`LossReportTest.reportsDeletedReplicasAsUnreadableUntilADiskReturns` and `DataLossIT`.

**Cost.** One field, so the counts are separate only from feature version 3. Deleted files page a minute later.
`lost-keys` scans the index twice while extents of both kinds exist.
