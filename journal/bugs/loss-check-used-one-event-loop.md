# A gateway reported no loss of a write that it had acknowledged

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A gateway was paused while a shard resumed without its last write. It reported no loss afterwards.

**Cause.** [Its answer as a witness](resume-missed-reachable-witnesses.md) covered all event loops, but the check after
a resume used the last commit of only one.

**Fix.** Each loop passes on its last commit from before the resume.

**Test.** `LateWitnessTest.reportsALostWriteThatOnlyAnotherEventLoopHasSeen`. Without the fix, it finds the lost shards
`[]` instead of `[1]`.

**Cost.** One task per event loop and second.
