# A master key that was retired as documented was still needed

Found by an independent tester, a model that wrote none of the code.

**Symptom.** The operator rotated the key, copied every object that was reported as encrypted, and removed the old key. `fsck --verify` was
clean. After a `bucket move`, the 20 objects that had been plaintext gave 503. So did an upload that began before the rotation, although
its completion got 200. `lost-keys` listed nothing.

**Cause.** A standby encrypted its copies of plaintext under the current master key, while their rows still said "unencrypted". A
completion adopted its parts' secrets unchecked. No tool compared the rows' key ids with the loaded keys.

**Fix.** A standby's copy of plaintext gets a secret without a master key. From feature version 5, a completion carries the gateway's key ids,
and a part that needs another is invalid. `fsck` and `lost-keys` scan all versions and parts for ids that no gateway has loaded, and `fsck`
those of standbys too.

**Tests.** `MissingMasterKeyTest`, `ContentKeysTest.aStandbysCopyOfPlaintextNeedsNoMasterKey` and `EncryptionIT.rotatesTheMasterKey`. The last
used to complete an upload through a gateway without the key; it now expects that refusal, and completes through the other.

**Cost.** `fsck` and `lost-keys` make one more pass over the rows. A thief of the standby's index and data disks can read its copies of plaintext
objects, as a thief of the primary's data disks can.

**Limits.** `status` does not scan, so it warns only after a read has failed. Copies that release 0.4.0 has made still need their key; `fsck` reports
them, but a failover does not check for them.
