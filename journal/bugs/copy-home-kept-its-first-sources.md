# A copy home restarted after three holders had been replaced

Found by an independent tester, a model that wrote none of the code. Three holders of a pending extent were killed in
turn, each after the previous repair, while a link of 8 Mbps carried its copy home. The copy then failed and began
again at its first byte, although [relocation](../../docs/relocation.md#repair) says that it goes on. No data was lost.

**Cause.** A copy or a stream read the placement that its task named at the start. It never learned of the replicas
that the repairs had added.

**Fix.** The answer to a lease renewal carries the location of each extent that was repaired beside its copy. The
copy's `CopySource` takes that placement, and a read that fails on an earlier one is repeated. The swap still names
the task's epoch. The answer uses an existing field, which older workers ignore.

A lookup after a failed read was the alternative. It would first wait for each silent holder, and would keep
reconstructing a coded extent's bytes although their replacement exists.

**Limit.** Renewals are 2 s apart. If a third holder fails before the worker has learned of any repair, the copy restarts.

**Test.** `RepairBesideCopyTest.copyContinuesFromReplacementsAfterThreeHoldersFailInTurn`, for copies and streams of
replicated and coded extents. If only streams keep their first sources, both of their cases fail: the extent arrives
on other replicas than the first lease's targets.
