# Pending extents are not repaired during a partition

Open. Found by an independent tester, a model that wrote none of the code.

**Symptom.** While a nearby region was cut off from home, three of its nodes were destroyed 25 s apart.
8 of 150 objects were lost.

**Cause.** Only a shard's leader, in the home region, plans repairs and allocates replica ids.

**State.** No fix was attempted, for lack of time. One design keeps every pointer change at home: the
region makes extra copies, which home adopts or retires afterwards. It needs storage nodes that know
their replicas' placements, ids that inventory does not take for retired, and a command for the adoption.

**Test.** `RepairInPartitionTest`, which is expected to fail.
