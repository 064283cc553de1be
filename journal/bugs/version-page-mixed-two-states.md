# A page of versions showed a list that its key never had

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A key always had 400 or 401 versions, but 17 of 2,071 pages listed 399.

**Cause.** A shard is first asked for its expected share of a page. The second scan continued in the middle of a
key, on a later snapshot.

**Fix.** `ListingMerge` discards the versions or uploads of that key, and scans it again from its start.

**Cost.** A second round reads one key's entries twice, at most a page. A key that spans two pages still has two
snapshots, as in S3.

**Tests.** `VersionedBucketTest.takesTheVersionsOfAKeyFromOneScan`.
