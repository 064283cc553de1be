# `lost-keys` could mark a lost object with `may_recover`

Found by a model that read the code. It was not seen on a cluster.

**Symptom.** With both lost and unreadable extents, and uploads during the scan, a lost object could get the mark.

**Cause.** `LostKeyFinder` reads each page of 10,000 rows twice, the second time for lost extents only. New rows made the
second page end earlier, so it lacked the first one's last keys.

**Fix.** The second scan continues to the end of the first page.

**Test.** `LostKeyFinderTest`. Three of its four cases fail if the second scan reads one page.
