# The restore with `shard import` failed in a cluster of one region

Found by an independent tester, a model that wrote none of the code.

**Symptom.** All five index nodes were replaced after a cold copy. The documented import succeeded, but the emptied
index nodes never joined, and all 40 objects got 503.

**Cause.** The procedure assumed that another region keeps the current map. With one region, the restored map
is the only one. It lists the removed nodes as its voters, and does not know their successors.

**Fix.** `docs/recovery.md` now restores and starts the removed nodes in that case. The code is unchanged.

**Test.** `ImportedReplicaTest.restoredFormerVotersResumeWithoutAnImportIfTheirSuccessorsAreEmpty` follows the procedure
for one group. A run of the new procedure on 13 processes returned all 40 objects.
