# A restart cut open replicas at their first bad block

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a crash, three replicas with one different bad block each lost an object,
although every block had two good copies.

**Cause.** The start took any invalid block in the last 2 MiB for a torn write, and truncated the
file there.

**Fix.** The file is kept up to its last valid block, and the journal fills the gaps that it covers.
The replica's length ends at the first remaining gap, so a torn write starts no repair, while
acknowledged bytes in a gap do. Reads beyond the length get the blocks that verify.

The first version kept the journal entries that follow a damaged last block, but did not serve them.
The start now writes the blocks that they fill, up to 32 MiB beyond the tail's start.

**Tests.** `MultipleDisksTest.keepsTheBlocksAfterADamagedBlockOfAnOpenReplica` and
`servesTheJournalEntriesAfterADamagedLastBlock`.

**Without the fix.** With the tail cut at its first invalid block, the first test gets `MISSING` for the
blocks after it.

**Cost.** A read beyond a sealed replica's length reaches the disk.
