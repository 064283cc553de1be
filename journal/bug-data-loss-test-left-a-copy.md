# `DataLossIT` could leave a copy of the extent that it deletes

Found by a developer, a model, in one run on an overloaded machine. It did not repeat, also not with paused nodes.

**Symptom.** `reportsAnExtentWhoseFilesAreDeleted` waited three minutes for `lost-keys` to name the object. Only one node
reported a missing replica, where three do in a passing run, and `fsck` found no unrecorded loss.

**Cause.** Inferred from the logs, and not confirmed. The test deleted the files only on the nodes that `locate` had named
before the seal. A repair that copied the extent to the other two nodes in between would leave it readable.

**Fix.** The test deletes every file of the extent on all nodes of the region. Its assertions and timeouts are unchanged.

**Cost.** None.
