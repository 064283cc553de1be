# `pending_bytes` was too low

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `status` showed 1 pending byte while 13.5 MB were not home. With the nearby disks
unmounted it showed 0.

**Cause.** An extent counted as its length minus its home prefix minus its released bytes, so a release
within the prefix was subtracted twice. Unreadable extents were not counted, although a disk may return.

**Fix.** A row with a prefix records `released_tail_bytes`, and `ExtentRows.getPendingBytes` serves open
and sealed extents. The leader adds the unreadable extents to the backlog.

**Tests.** `StreamTest.releasesWithinThePrefixDoNotReducePendingBytes` and
`LossReportTest.unreadableNearbyExtentStaysPending`.

**Without the fix.** With the former sums, the tests read 1 pending byte instead of 999,024, and 0 instead of
300,000.

**Cost.** The row's field and a flag in each command need feature version 3, so the first cause remains
until the upgrade ends. `status` reads the rows of lost extents.
