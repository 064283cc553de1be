# One leader's wrong clock deleted new multipart uploads

Found by an independent tester, a model that wrote none of the code.

**How it showed.** An index node restarted with its clock 8 days ahead. Within a minute, the uploads
of the shards that it led answered `NoSuchUpload`, and their acknowledged parts were gone.

**Cause.** `UploadExpiry` compared the leader's wall clock with the time that an earlier leader's
wall clock had stored. So a clock that was 8 days behind did the same to the uploads that it started.
Grace periods, erase deadlines and the revocation of rotated keys trusted one clock in the same way.

**Fix.** A check before each deletion would leave the stored times wrong, so the fix is at their
common source. From feature version 3, each index node reads the system clocks of its region's other
index nodes every second (`ClockSynchronizer`). With three or more clocks, it uses their median whenever
its own is more than 2 s away (`WallClock`). The median advances with the monotonic clock, so a step
of the system clock is ignored at once.

A node that had read fewer than two other clocks still trusted its own. Its replicas now neither join
nor resume until it has a median, and it rotates no key. Delaying only the deletions was rejected,
because such a leader would still store wrong times.

An independent tester then showed that two wrong clocks decided while a third node was down, because of two medians
each node took the one nearer to its system clock. A node now keeps its corrected time unless the answers prove that
the median of all clocks lies elsewhere, and a starting node asks for its peers' corrected times.

**Limits.** A majority of wrong clocks, as from one bad time server, still decides. So does one clock
below feature version 3, and for a second after the rise.

**Cost.** One small call per second between each pair of a region's index nodes. A replica starts
up to about half a second later.

**Tests.** `WrongClockIT`, `UnconfirmedClockTest` and `ClockSynchronizerTest`.

**Without the fix.** If `WallClock` returns the system clock, `ClockSynchronizerTest` reads times that are 8 days
off, and `WrongClockIT` loses new uploads.
