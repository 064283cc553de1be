# An upload that was encrypted at its commit skipped the master key

Found by an independent review by a model, from the code. A unit test reproduced it.

**Symptom.** With `encryption.by_default: false` and a master key, an upload during which PutBucketEncryption took effect was
encrypted, but its row held the AES key itself. An index disk could decrypt it.

**Cause.** `UploadMover` repeats such an upload through `beginTransfer`, which always drew the key of a standby's copy. That key omits the master key on purpose.

**Fix.** The caller of `beginTransfer` names the kind of key. No release had the bug, and the fix has no cost.

**Test.** `ContentKeyUseTest.usesTheMasterKeyIfTheBucketRequiresEncryptionBeforeTheCommit`.
