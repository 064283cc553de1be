# One damaged owner file kept the secrets in an orphaned log

Found by an independent tester, a model that wrote none of the code.

**Symptom.** If any `owner` file under `consensus.log_directory` was not valid UTF-8, a removed node did not erase the
access keys in its own [orphaned log](orphaned-raft-log.md).

**Cause.** `LogLocation.isOwnedBy` decoded the file, and the exception ended the search for all logs.

**Fix.** It compares bytes, and logs and skips a file that it cannot read. So a node also rewrites its own damaged file.
`DivergedCopies` now copies the identity files as bytes too.

**Tests.** `LogLocationTest.erasesAnOrphanedLogBesideAnOwnerFileThatIsNotValidUtf8` and `rewritesItsOwnerFileIfThatIsNotValidUtf8`.
Without the fix, both fail with `MalformedInputException`.

**Limit.** An orphaned log whose own `owner` file is damaged may be another node's, so it is not erased.
