# An unreadable journal file kept deleted bytes

Found by a developer, a model, as the cost of [keeping such files](start-deleted-unreadable-journal.md).

**Symptom.** A journal file with a permanently unreadable block stayed past `erase_deadline`, with the
bytes of deleted objects.

**Cause.** Nothing in the file tells whose entries the block holds, so no start could prove that deleting it was safe.

**Fix.** The index can prove it without knowing the owner. `JournalCleanup` reads the rows of all shards that
name the node. If every replica that an upload wrote there is complete or retired, the block can add nothing. An
open extent is judged by its committed bytes, and two scans a minute apart must agree, so that writers from before
the start have sealed or committed.

**Rejected.** Deleting the file at the deadline can destroy the last copy. Waiting for every older open extent to
be sealed never ends, because an idle gateway keeps its standby extents.

**Limits.** The file stays while a shard does not answer, or while one of those replicas can be neither
repaired nor released. Deleting the lost objects ends that.

**Test.** `UnreadableJournalTest`.

**Cost.** A node with such a file scans its rows at most once a minute.
