# `lost-keys` was empty directly after a restore

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After `shard force-resume`, `lost-keys` exited with 0 and listed none of 10 lost objects. It
listed them 19 s later.

**Cause.** The command reads the losses from the index, which learns of missing replicas only from each
node's periodic inventory.

**Fix.** `fsck` counts the losses that no row shows yet. `lost-keys` waits until that count is zero. After a
minute it prints what is known, says that the list is incomplete, and exits with 1.

The count includes an extent whose other holders are down. Without those, a second tester still got an empty
list while one holder was stopped.

**Test.** `LostKeysCommandTest`, whose list is empty without the wait, and
`LossReportTest.fsckCountsALossAsUnrecordedUntilItsKeysCanBeListed`.

**Cost.** `lost-keys` takes as long as `fsck` in addition to its own scan.
