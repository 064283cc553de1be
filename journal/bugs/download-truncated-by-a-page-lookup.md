# An election truncated a download that needed the next page of its fragment list

Found by a model that read [an earlier fix](download-truncated-by-one-node-failure.md), and reproduced in virtual time.

**Symptom.** A download that had used up its prefetched pages ended early if its shard had no leader for 5 s. The object
needs more than 8,192 fragments.

**Cause.** `PagePrefetcher.takePage` dropped the cause of the failed lookup, and `ReadRetryPolicy` accepted only failures
of storage. The lookup's own retries end once a shard is silent.

**Fix.** The failure keeps its cause, and an unavailable shard is retried like an unreachable source. A replaced version
and a home that is cut off still fail at once.

**Test.** `DownloadRetryTest.continuesAfterAPageLookupFailsDuringAnElection`. Without the fix it fails with "The object
changed during the read, or its home region is unreachable."

**Cost.** If the shard stays without a leader in a reachable home, such a download is reset about 10 s later.

A read now [loads all pages first](overwrite-beyond-the-prefetched-pages.md), which removed this retry and its test.
