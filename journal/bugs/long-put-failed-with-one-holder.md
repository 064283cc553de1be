# A long upload failed when one holder died near its end

Suspected by a model from the code, and shown on real processes.

**Symptom.** A PUT of 900 MiB got a 503 when another node of its region was killed just before the last MiB, in two of three runs. The client had to send everything again.

**Cause.** A commit of old bytes waits until they survive two losses again. That repair had to fit in the request's 5 s, because the gateway could not tell it from bytes in a cut-off region, for which a [quick refusal](refusal-came-after-five-seconds.md) is right.

**Fix.** From feature version 3, the redundancy check reports whether every deficient extent lacks only one replica. The leader adds that to its refusal, outside the replicated state. The gateway then repeats the write with a new deadline, for up to 45 s. This covers parts, copies and multipart completions too. Each refusal is logged, so only one attempt can take effect. Two such PUTs of 1,200 MiB succeeded, 6.6 and 8.5 s after their last byte.

**Test.** `OldBytesSimulationTest.commitsASlowPutAfterALongRepairWhenOneHolderCrashes`.

**Cost.** If the repair takes longer, or has no node to copy to, the 503 comes after about 50 s instead of 5. A longer wait would exceed the 60 s after which clients time out. A write that has lost two holders of one extent still has only its 5 s.
