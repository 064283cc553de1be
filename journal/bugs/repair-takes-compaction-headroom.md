# Deletes did not free a full home that had lost a node

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A full home region lost a node. Deleting half of the objects then freed nothing, and the
drain stayed stopped.

**Cause.** Repair filled all of the headroom, which compaction needs for its new replicas. Its failures
also excluded the nodes as targets of compactions, and an extent that needed repair was rebuilt with its
garbage. A coded extent that shrank below `min_coded_bytes` became three copies, which can be larger.

**Fix.** Each write gets a [share of the headroom](../../docs/relocation.md#on-a-full-home). The last quarter
is only for a replica whose node is about to free one at least as long, so no node stays at its limit. A
failed write excludes its node only for writes with the same or a smaller share. On full disks a due
compaction replaces the repair, and keeps the code.

**Tried.** The shares alone left a home of eight nodes stuck, because half of a 4+2 extent takes as much
space in three copies as the whole did.

**Test.** `FullHomeRepairTest`.

**Without the fix.** If repair may use all the headroom and never yields to a compaction,
`deletesFreeFullHomeAfterNodeLoss` ends with 280,000 pending bytes.

**Cost.** A full home repairs half as many bytes before it needs deletes or another node. The shares need
feature version 3. Headroom that an older release has filled has [its own fix](filled-headroom-blocked-compaction.md).
