# A start deleted an operator's file whose name resembled a temporary one

Found by an independent tester, a model that wrote none of the code, in [an unreleased fix](failed-write-left-a-temporary-file.md).
A start deleted `.backup2026.tmp` in a storage directory.

**Cause.** The pattern for the remains of interrupted writes asked for one digit before `.tmp`.

**Fix.** It asks for twelve, since the JDK's names have a random 64-bit number there. A second tester's name with a timestamp
still matched, so the file that the write replaces must exist too.

**Test.** `DataDirectoryTest.deletesTheTemporaryFilesOfInterruptedWrites`, which loses that file without the fix.
