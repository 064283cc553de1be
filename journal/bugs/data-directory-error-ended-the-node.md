# A disk error below the data directory ended the node at its start

Found by an independent tester, a model that wrote none of the code.

**Symptom.** `EIO` from a stat or a listing under `consensus/` or of `extents/`, or `EROFS` from the
deletion of `extents/direct-io-probe`, ended the node, with its other disks and roles.

**Cause.** The walk that makes old files private, the creation of both subdirectories and the probe
tolerated no error. They run before the code that handles disk faults.

**Fix.** The walk and the probe log the error. The index replicas meet it themselves, report it and
retry. Unreadable `extents/` are left out like any other storage directory. `ReplicaRetention` took a
failed listing for an empty directory until the next start, and now repeats it.

**Test.** `DataDirectoryTest.opensWithAnUnreadableIndexAndLeavesItUnchanged`, `ReplicaRetentionTest`,
`StorageDirectoriesTest.readsADirectoryWhoseProbeFileCannotBeDeleted` and
`startsWithoutTheUnreadableExtentsOfTheDataDirectory`.

**Limit.** A node still needs its data directory's lock, identity and cluster map to start.
