# A gateway could not save the cluster map after a remount

Found by an independent tester, a model that wrote none of the code. [An unreleased fix](deleted-index-directory-kept-voting.md) caused it.

**Symptom.** After a gateway's data disk was mounted again under another device number, `key revoke` was never confirmed.

**Cause.** `ChecksummedFile` refused every directory whose identity had changed.

**Fix.** It accepts one that still has the file.

**Test.** `ChecksummedFileTest.savesToAReplacedDirectoryThatHasTheFile`, which was refused without the fix.
