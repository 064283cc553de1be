# Large uploads were refused later than 5 s after their last byte

Found by an independent tester, a model that wrote none of the code.

**Symptom.** In a partition, ten concurrent uploads of 8 MiB got their 503 after up to 5.2 s, and after 5.7 s if
a nearby node paused for a second.

**Cause.** The deadline counts from when the gateway reads the last byte, which may have waited in socket
buffers. A commit's former timeout of 3.5 s had hidden that, until index calls got the whole deadline.

**Fix.** The commit of a body above 1 MiB is charged 1.5 s for that wait. Like other elapsed time, this counts
only as far as the shard has been silent.

**Limit.** A gateway cannot see the client's buffers. A longer wait there is
[backpressure](refusal-counted-from-the-loss-of-home.md), and still delays the refusal.

**Test.** `RefusalDeadlineTest.chargesTimeInSocketBuffersOnlyToTheCommitOfALargeBody`. Without the fix,
nothing is charged.

**Cost.** Such a commit waits only 3.2 s for a shard that was already silent.
