# A download kept the space of other, deleted objects from being freed

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Two uploads had interleaved in one extent. One object was deleted during a download of the other, and the disks held 216 MiB
instead of 72 until that download ended.

**Cause.** A long read reports one range for each extent, from its first to its last byte there. Any released range in between had
its grace period extended.

**Fix.** `GraceExtender` extends only if the first or the last byte of the range is released. Both are the reader's own, so
no new field is needed. This also ends the log entries for ranges that enclose erased bytes.

**Test.** `GraceExtensionTest.doesNotExtendAnotherObjectBetweenTheFragmentsOfALiveOne`.

**Cost.** None. The download of a *deleted* object still retains the released ranges between its fragments.
