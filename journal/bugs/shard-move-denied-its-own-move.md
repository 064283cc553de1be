# A successful `shard move` ended with "Nothing is left to move"

Found by an independent tester, a model that wrote none of the code.

**Cause.** The steps had no checkpoint, so the last one looked like a request whose source never was a voter.

**Fix.** A run that has seen its move in progress passes a checkpoint, and ends with "Shard N is on TO
instead of FROM."

**Test.** `NodeOperationsIT.addsANodeMovesAVoterAndDecommissionsAnotherNode`.

**Without the fix.** With the checkpoint ignored, the test's move ends with "Nothing is left to move".
