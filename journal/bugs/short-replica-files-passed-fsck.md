# Short replica files passed fsck

Found by an independent test by a model.

**Symptom.** After a restore whose sealed replica files were empty, `fsck` and `lost-keys` exited 0, and all 20 objects gave 503.

**Cause.** A node took a sealed replica's length from its file name. The inventory, `fsck`, the redundancy check of old bytes and
the risk check of a removal all trusted that length, until a read or the scrubber reached the file.

**Fix.** Before a node first lists or describes a replica from before its start, it compares the file's size with the name, and marks a
short one as corrupt. All those checks ask through these two calls. The start does not wait for it, since reading every
inode of a large hard disk could outlast the repair delay.

**Cost.** One `stat` for each sealed file after each start.

**Limit.** A file that another program shortens after this check is found like a flipped bit: by a read, the scrubber or `fsck --verify`.

**Test.** `StorageNodeTest.reportsASealedFileThatIsShorterThanItsNameAsCorrupt`.
