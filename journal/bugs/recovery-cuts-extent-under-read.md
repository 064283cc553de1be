# Session recovery cut an extent under a running read

Suspected by an independent review, by a model that wrote none of the code, and then reproduced in virtual time.

**Symptom.** The last object of an open extent was deleted, and the writer's session ended. Its bytes
became unreadable within their grace period.

**Cause.** Recovery sealed the extent at its last owned range, and the copy home omitted everything after it.

**Fix.** The sealed length also covers the released ranges whose grace period has not ended. That
left the 100 ms for which a release waits in the queue of the key's shard, so recovery also asks each
shard for its queued releases.

**Tests.** `SpaceManagementTest.recoveryKeepsReleasedTailForItsGracePeriod` and `QueuedReleaseTest`.

**Cost.** Those bytes cross the link, and recovery scans the queues once per extent. The fix needs feature version 3.
