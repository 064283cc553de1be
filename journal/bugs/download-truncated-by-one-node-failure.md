# One home node's failure truncated remote downloads

Found by an independent tester, a model that wrote none of the code. After one of five home nodes was killed, 2 of 8
remote downloads ended early with "No good copy of the object's bytes is reachable". The log omitted the cause, so
that of those two is unknown. With the cause logged, five more kills on a loaded machine truncated 5 of 40 downloads.

| Downloads | Logged cause | Defect | Fix |
|---|---|---|---|
| 1 | `Cannot locate extentId=…` | A lookup brings at most 64 locations, and none if the catalog takes over 200 ms. The stream asks for the others with one call of 3.5 s, which an election can outlast. It kept that failure, even one of its read-ahead. | After its first bytes, a download whose source is unreachable opens a new stream at the same offset, for up to 10 s. It does not while home or the bytes' region is cut off. |
| 4 | A cache node `answered READ_STATUS_MISSING` | A cache node lets a read wait for another reader's load of the same bytes. If that load named retired replicas, both were told that no copy exists. The reader with the current placement found it unchanged, and gave up if 3 s had passed. | Such a reader gets `UNAVAILABLE`, and reads its own replicas. |

The second defect needs a rewrite, not a failure. A rerun with the fixes and more logging showed it 4 s after an
extent's rewrite: 34 requests of epoch 2 waited for failing loads of epoch 1. All 24 downloads of that run succeeded.

**Test.** `DownloadRetryTest`, and `RegionalCacheTest.readWithCurrentLocationSurvivesJoiningALoadFromRetiredReplicas`.

**Cost.** If all holders of some bytes, or their catalog shard, are down in a reachable region, a running download
is reset about 10 s later.
