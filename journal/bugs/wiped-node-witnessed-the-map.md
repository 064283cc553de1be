# A wiped node counted as a witness of the map

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The first home was restored while only a wiped remote node answered. The shards waited, but the map resumed
from the copy, and the other remote nodes abandoned their current map when they started. A second home's bucket from after
the copy gave `NoSuchBucket` for good, a deleted bucket returned, and `status` had no warning.

**Cause.** `MapService.askWitnesses` counted any remote answer.

**Fix.** From feature version 3, each node reads the map from its leader once, records that in a file, and reports it in
heartbeats. The map's group then applies the shards' rule. A check of the node's map version would not do, because gossip
can give it the restored map.

**Test.** `MapResumeTest.aWipedNodeDoesNotReplaceTheMapsAbsentWitnesses`, and `oneIntactNodeSufficesAfterAPowerCut`.

**Cost.** One file per node, and one heartbeat field.

**Limit.** A copy from before feature version 3 still accepts a wiped witness, for its shards too. It must resume after a
power cut beside nodes of 0.2.0, which keep no such record.
