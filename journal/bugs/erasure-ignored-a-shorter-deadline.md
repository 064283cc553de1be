# Erasure ignored a shorter `erase_deadline`

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Objects were deleted under the default of 7 days, and the cluster restarted with 2 minutes. Nine files still held
their bytes after 345 s.

**Cause.** Three timers ignored the setting in force. A release stored its compaction time, and its grace period, as absolute
times. The read cache kept files for `cache_retention`, 10 minutes, whatever the deadline. The scan of multipart uploads
[ran every 30 s](deleted-bucket-kept-its-parts.md).

| Option for the stored times | Verdict |
|---|---|
| The leader derives the due time when it plans, and the rows stay | Not enough: a rewrite keeps every range whose stored grace period has not ended, and that can be longer than the new deadline. |
| Store the time of the release, and order the task queue by it | Rejected: it changes the queue's key, and existing rows lack the time. |
| One command that rewrites all rows | Rejected: it would stall commits for as long as the shard has garbage. |
| **The leader pages through the queue, and a command moves 16 extents forward** | Chosen. It needs no stored progress: a task that is due later than any new one could be shows that work remains. In the steady state that costs one seek per tick. |

The time of a release is estimated as the end of its grace period less the current grace period, and at most now. If both
settings shrink, the new deadline therefore counts from the change at the latest. The same holds if the leader is replaced
just as the setting changes, and all tasks are already due within half of the new deadline. No time ever moves back.

The cache keeps a file for half of the time between the last possible read of deleted bytes and the deadline: by default
a quarter of the deadline, so the default of 10 minutes is unaffected.

**Tests.** `ShortenedDeadlineTest`, and `SimulationTest.keepsInvariantsWhileTheEraseDeadlineChanges`.

On ten real nodes, three small objects were deleted, and the home restarted with a deadline of 60 s. With 0.3.0 three files
still held their bytes after 90 s, and with the fix none after 45 s. A first attempt showed no fault, because its large objects
filled extents of their own, which are dropped after the grace period.

**Cost.** One catalog command from feature version 4. A cluster catches up when it reaches that version.
