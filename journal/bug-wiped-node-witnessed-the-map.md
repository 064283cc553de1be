# A wiped node counts as a witness of the map

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** The first home was restored while only a wiped remote node answered. The shards waited, but the map resumed
from the copy, and the other remote nodes abandoned their current map when they started. A second home's bucket from after
the copy gave `NoSuchBucket` for good, a deleted bucket returned, and `status` had no warning.

**Cause.** `MapService.askWitnesses` counts any remote answer.

**Why it is open.** No fix was built. A check of the node's map version would not do, because gossip can give it the
restored map. The fix left to try is a heartbeat field that tells whether the node has ever reached the map's leader.

**Test.** `MapResumeTest.aWipedNodeDoesNotReplaceTheMapsAbsentWitnesses`, an expected failure.
