# A node that joined during a rollback excludes its own disks

Found by an independent tester, a model that wrote none of the code. It is open.

**Symptom.** Three nodes with `storage.directories` ran 0.3.0 once before `init`, and then joined on 0.2.0. At the upgrade,
their disks were excluded as data of an "unknown history", and `rolling-restart` waited, in 2 of 2 runs. Nothing was lost:
`status` says to delete `storage-bound.yaml` and restart the node, which worked.

**Cause.** A node without a history lists its directories in that file, and then
[adopts no unbound data there](bug-old-storage-directory-adopts-second-history.md). Release 0.2.0 neither binds them
when it joins nor deletes the file.

**Why it is open.** No fix was attempted. It must distinguish this node from one that joined another history while its old
disks were unmounted, whose replicas would be deleted if it adopted them.

**Test.** `StorageDirectoriesTest.opensItsOwnDirectoryAfterJoiningInARollback`, an expected failure.
