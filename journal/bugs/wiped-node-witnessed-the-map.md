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

**Data from before feature version 3** at first accepted a wiped witness, because it had to resume beside nodes of 0.2.0, which keep no such record. Those now upgrade with a stop, so the rule applies
at every version (`LateWitnessTest.aWipedNodeDoesNotCountBelowFeatureVersion3`). The first start of such data therefore needs all remote nodes, or consent.

**The fixture `format-3.tar.gz`** predates this fix and `MapResume.kept_version`; both are in release 0.3.0. No node in it has the record, so its map waits if one remote node is absent.
Its recorded resume has `kept_version` 0, so a wiped node reports the initial map's version 1 as lost. Neither is a bug for a released format, and `format-3-release.tar.gz` shows neither.
This was concluded from the archive's files and the order of the commits.
