# A resumed node logged a false loss of commits

Found by an independent tester, a model that wrote none of the code. It showed once and did not repeat.

**Symptom.** After a pause of 20 s, a node logged "Shard 2 has lost commits". Nothing was lost.

**Cause.** By reading: a late response replaced the newer commit position of one that had overtaken it.

**Fix.** A lower position counts only if its request was sent after the higher one had arrived.

**Test.** `WitnessedCommitTest`. Without the fix, the late response lowers the position.

**Cost.** None.
