# A refusal came after more than 5 s

Found by an independent tester, a model that wrote none of the code. A completion whose parts were in a cut-off region got its 503 after 7.8 s, and a put once after 5.3 s. Reads of cut-off bytes failed after 8 to 22 s instead of 4, and a copy from a cut-off region after 50 s.

| Case | Cause | Fix |
|---|---|---|
| Completion | `IndexAccess` restarted the deadline up to twice while old bytes waited for repair. | The repetitions share one deadline. |
| Put | The deadline began after the admission queue. The 5.3 s were not reproduced on real processes; this cause gives that figure in virtual time. | It counts from the last byte. |
| Read | The check for a cut-off region ran every 4 s, and health reports show one only after 4 to 5.5 s. A lookup of 3.5 s could follow. The 22 s were not reproduced. | From 3.5 s on, the check runs every 100 ms and accepts 3.5 s without a report. The lookup gets 0.5 s. |
| Copy | Nothing checked the source's region. | The same check fails the copy. |

**The restart had a purpose.** It let a completion outlast the repair of an open extent with one silent holder. Removing it alone failed `completesAfterRepairWhenOneHolderFallsSilent` in four of six seeds. That repair now fits in the deadline:

- A writer seals an extent that has a late node and no sync for 1 s.
- If the writer is itself the silent holder, its session lasts another 8 s. The leader then has the open extent's prefix copied at once, and counts that copy in place of the writer's replica.
- A check stops waiting for a silent replica once the extent survives two losses without it, or has a new placement.

**Rejected.** Expiring a silent writer's session after 2.5 s: a pause of that length would fail all its uploads.

**Test.** `PartitionedUploadTest.refusesCommitOfUnconfirmedBytesWithinDeadline`, `RefusalDeadlineTest`, `CutOffReadTest` and `OldBytesSimulationTest`.

**Without the fix.** With the four fixes in the table undone, the completion, the put, the read and the copy
are each still unanswered at their test's deadline.

**Cost.** A completion gets a 503 if the repair of two holders takes more than about 4 s, and succeeds when repeated. With [one dead holder](long-put-failed-with-one-holder.md) it waits longer. A request that has queued for 3 s has 1.7 s left for the index. A partition of 3.5 s fails running reads and copies that need the other region. A request that has waited more than 3.1 s while home still answered starts a new deadline, so its 503 comes within 5 s of the loss of home.
