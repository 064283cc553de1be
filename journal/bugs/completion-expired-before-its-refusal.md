# A completion expired while it waited for repair

Found by `OldBytesSimulationTest.completesAfterRepairWhenOneHolderFallsSilent`, whose first seed failed after an unrelated change had added messages. With one silent holder, a completion got a 503 after 3.2 s, although its repair had just ended and 1.5 s of its deadline remained. 9 of 60 seeds showed it.

**Cause.** The leader refuses a write as not durable 350 ms before the write's deadline, because the gateway repeats that refusal but not an expiry. `WriteProposer` checked the margin before a pause of 200 ms, and next 200 ms after that pause, so up to 400 ms could pass between two checks.

**Fix.** It also checks the margin at the end of the pause. All of 300 seeds pass.

**Test.** The same test, with four more of the seeds that failed.
