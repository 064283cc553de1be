# A node that joined during a rollback excluded its own disks

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Three nodes with `storage.directories` ran 0.3.0 once before `init`, and then joined on 0.2.0. At the upgrade,
their disks were excluded as data of an "unknown history", and `rolling-restart` waited, in 2 of 2 runs. Nothing was lost.

**Cause.** A node without a history lists its directories in `storage-bound.yaml`, and then
[adopts no unbound data there](old-storage-directory-adopts-second-history.md). Release 0.2.0 neither binds them
when it joins nor deletes the file.

**Fix.** Such a node also writes a random `join-token` to its data directory and to each empty storage directory. It adopts the
data of a directory with its token. A join on 0.3.0 deletes the token, since it binds the directories itself.

Writing `storage-bound.yaml` only at a join would be simpler. But a node that joined another history on 0.2.0, with its old disks
unmounted, would then adopt them and delete their replicas. Those disks never get the token.

**Tests.** `StorageDirectoriesTest.opensItsOwnDirectoryAfterJoiningInARollback` fails without the fix, with "holds data of an
unknown history". `excludesDataThatAnOlderReleaseWroteBesideAnotherDataDirectory` covers the directories that stay excluded.
Five real nodes that joined on 0.2.0 all excluded their disks without the fix, and none did with it.

**Cost.** One small file per directory. If 0.2.0 fills a marked disk beside another data directory, and the marking one also joins
on 0.2.0, the disk is adopted like that of any upgraded node.
