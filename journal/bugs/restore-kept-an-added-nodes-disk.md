# The restore procedure kept the disk of a node that had joined since

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A cold copy was restored after an index node had been added. That node had no copy and kept its disk.
Its shard resumed from its current log, while the extents and the other shards went back, and 21 of the copy's 40
objects returned. With the added node emptied, all 40 did.

**Cause.** The procedure in `docs/recovery.md` said nothing about such nodes.

**Fix.** The procedure now empties them. The shard's behaviour is unchanged: it sees one current log that continues
four old ones, and resuming from it loses none of its commits. Waiting for consent would not restore the copy
either, because a forced resume takes the same log.

**Test.** None; the tester's run with the emptied node follows the new procedure.
