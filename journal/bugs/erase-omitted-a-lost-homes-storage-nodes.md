# `erase` omitted the storage nodes of a lost home

Found by reading, by an independent tester: a model that wrote none of the code.

**Symptom.** After `region remove-lost` of a home, the receipt named only its index nodes. Once those were confirmed as wiped, it would be complete,
although the home's other nodes could hold plaintext of release 0.3.0, of objects that were deleted after a forced failover.

**Cause.** Removed storage nodes count once any shard has had plaintext. Lost shards are not asked, and a standby's home that was added after the upgrade has had none.

**Fix.** A lost shard counts as one that has had plaintext. Recording the fact in the map would be exact, but needs a new field, and a commit before the first plaintext extent.

**Test.** `LostHomeIT` gives the lost home a node without the index role. Without the fix, the receipt names five nodes of six.

**Cost.** After the loss of a home, every erasure also runs the steps for plaintext, and each removed storage node needs `node confirm-wiped`.
