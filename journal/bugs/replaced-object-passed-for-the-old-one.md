# A replaced object passed a date condition as the old one

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After leadership had passed to a node whose clock was three minutes behind, an
overwrite kept the old `Last-Modified`. `If-Modified-Since` then gave 304, and `If-Unmodified-Since`
resumed a download in the new version. After a delete and a put, the date went backwards. Two
versions within one second had the same effect without any fault.

**Cause.** `ObjectTable` took the later of the leader's time and the previous version's, so two
versions could have one date. A delete forgot the date.

**Fix.** `ModificationDates` marks a version whose date is in the same second as its predecessor's.
A condition with exactly that date counts it as modified. The shard also keeps the latest date of
deleted objects, in 65,536 rows selected by a hash of the key, and dates a new key against its row.

Adding a second to each such version was rejected, because a hot key's date would run ahead. One
date per shard for all deleted keys was rejected, because one fast clock would then misdate every
new key.

**Test.** `ModificationDateTest`, `LeaderClockDateTest` and
`ReadTest.treatsAmbiguousDateAsModified`.

**Without the fix.** Without the marks and the dates of deleted keys, `ReadTest` gets 304,
`ModificationDateTest` finds no mark, and `LeaderClockDateTest` sees the date go back three minutes.

**Cost.** Two fields and a table of at most 65,537 small rows per shard, from feature version 3. A
delete reads one more row and writes up to two. A marked version never answers its own date with
304, and refuses `If-Unmodified-Since` with it; ETag conditions are unaffected. Versions from before
the upgrade have no mark. A date that a client takes from its own clock still depends on the
leader's clock.
