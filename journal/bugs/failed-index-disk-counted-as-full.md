# A failed index disk counted as full

Found by an independent tester, a model that wrote none of the code.

**Symptom.** With one index disk failed and a second voter down, 18 uploads within 4 s got `SlowDown` for full index
disks. The tester's script for it did not reproduce that, so the cause below comes from the code and the unit test.

**Cause.** `File.getUsableSpace` returns 0 after any error, which is below the reserve. A shard with one full voter and
a second that is full or down takes no uploads.

**Fix.** A device whose total size is also 0 has no measurement. Its replicas report their own fault.

**Test.** `LostDirectoryTest.aLostDirectoryIsNotFull`. Without the fix: "Expecting value to be false but was true".

**Cost.** None.
