# The guide to cold copies did not mention pending bytes

Found by an independent tester, a model that wrote none of the code. Ten objects that were uploaded just before a cold
copy of the home's disks were unreadable after its restore. `lost-keys` listed all of them.

**Cause.** Their bytes were not home when the copy was taken, so the copy lacked them. The guide did not say to wait.

**Fix.** [The guide](../../docs/recovery.md#restoring-a-backup) says to take the copy while `pending_bytes` is 0.
Only the text changed, so there is no test.
