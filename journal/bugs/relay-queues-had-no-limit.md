# A relay's queues had no limit

**Found by** a model's review of the design. It was not reproduced on real processes.

**Cause.** A relay ran 32 chunk copies at once, but let any number wait, and started them after their callers had timed out. It computed any number of
digests at once, and read each source to its end.

**Fix.** Each kind has a `RelayQueue`: 32 chunks or 64 digests run, and at most 16 MiB of requests wait for at most 15 s. The copy then gets `SlowDown`.
A digest stops at its caller's timeout. Before feature version 5 a refused copy gets `ServiceUnavailable`, and a digest has no timeout.

**Cost.** A chunk that would have waited for 15 to 30 s fails its copy.

**Tests.** `RelayQueueTest` and `ConcurrentCopyTest.refusesTheCopiesForWhichTheRelaysHaveNoTime`.
