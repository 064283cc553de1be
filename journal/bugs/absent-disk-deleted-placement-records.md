# A start without a disk deleted the records that restore a lost swap

Found by a developer, a model, from reading the code, and reproduced in virtual time.

**Symptom.** Home nodes started without a data disk while a resume lost a swap. When the disks returned, inventory
deleted the extent's last replicas. It did the same to a coded extent if only some targets had saved the record.

**Cause.** `PlacementRecords` took a replica on an absent disk for a deleted one, and deleted its record. A
replica without a record was then deleted without asking the shard, although another node's record needed it.

**Fix.** While a node has a disk fault, it deletes only the records that it has saved during that fault. For a
replica without a record it offers an empty placement, so the shard decides as for any other.

**Tests.** `LostSwapTest.restoresACopyHomeAfterAStartWithoutItsDisks` and
`keepsReplicasWithoutARecordUntilTheOnlyRecordIsOffered`.

**Cost.** Older records, which hold no object bytes, stay until the fault ends. After a resume, a replica
without a record takes two calls to its shard.
