# Deletes did not free a full home that had lost a node

Open. Found by an independent tester, a model that wrote none of the code.

**Symptom.** A full home region lost a node. Deleting half of the objects then freed nothing, and the
drain stayed stopped.

**Cause.** Repair filled all of the headroom, which compaction needs for its new replicas. Its failures
also excluded the nodes as targets of compactions, and an extent that needed repair was rebuilt with its
garbage.

**State.** A fix was drafted, but not finished: repairs at home leave half of the headroom, and a due
compaction that needs no more space than the intact replicas replaces the repair.

**Test.** `FullHomeRepairTest`, which is expected to fail.
