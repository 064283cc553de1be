# An index node kept voting after the pointer to its log was deleted

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With `consensus.log_directory`, a node whose `log-location` was deleted stayed a voter, and ignored its log at
the next start. After two voters were down and two others destroyed, all uploads of that time were missing.

**Cause.** The [check for lost paths](deleted-index-directory-kept-voting.md) omitted that file.

**Fix.** It counts like a missing `identity.yaml`, once the log has been open.

**Test.** `LostDirectoryTest.stopsALogOnAnotherDeviceAfterItsPointerIsDeleted`. Without the fix, the append succeeds.
