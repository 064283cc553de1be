# Session recovery cut an extent under a running read

Suspected by an independent review, by a model that wrote none of the code, and then reproduced in virtual time.

**Symptom.** The last object of an open extent was deleted, and the writer's session ended. Its bytes
became unreadable within their grace period.

**Cause.** Recovery sealed the extent at its last owned range, and the copy home omitted everything after it.

**Fix.** The sealed length also covers the released ranges whose grace period has not ended.

**Test.** `SpaceManagementTest.recoveryKeepsReleasedTailForItsGracePeriod`.

**Cost.** Those bytes cross the link. The fix needs feature version 3.

**Limit.** A release takes about 100 ms from the key's shard to the extent's. If recovery seals the extent
in that interval, the range is still cut off. The read then fails; it never returns other bytes.
