# `fsck` approved the destruction of a master key that objects needed

**Found by** an independent test by a model.

**How it showed.** The operator removed an old key from every gateway's file, and `fsck` was clean, which the manual makes the condition for destroying the key. After the next restart, 10 of 10 noncurrent versions were unreadable.

**Cause.** `fsck` counted a key that any gateway had in memory.

**Fix.** It counts a key only if every gateway that answers has it both in memory and in its file. `lost-keys` still lists only objects whose key no gateway has, since operators delete what it lists.

**Cost.** `fsck` now also fails while one gateway lacks a needed key, or cannot read its file.

**Test.** `MasterKeyCheckTest`.
