# After a failover, a repeated completion got `NoSuchUpload`

**Found by** the authors, as a documented limit. An independent test by a model reproduced it for 10 of 10 objects.

**How it showed.** A client that had not seen the answer to CompleteMultipartUpload repeated it after a planned failover. It got `NoSuchUpload`, although the object existed.

**Cause.** Only the upload's record answered a repetition, and a standby gets versions, not uploads.

**Fix.** From feature version 5, a multipart version has a hash of its upload's id and list of parts. A completion of an upload from before the last failover is answered from the
version with that hash, among the key's newest 32. The hash leaves the index with its version, so an erasure needs no further step.

**Cost.** 9 bytes per multipart version, and one more row read per completion. The repetition still gets `NoSuchUpload` once that version is destroyed.

**Completions from before feature version 5.** After the rise, each leader's scan of the uploads adds the hash to their versions, with one small command per recorded completion, at most 256 every 250 ms.
The change reaches the standby like one of tags. `OldCompletionSimulationTest` fails without that.

It remains open if the failover precedes that scan, which the same class shows as an expected failure. A row of version 4 has nothing that names its upload, and no field may be added beside 0.4.0.
Matching by the parts' digests was rejected on paper: it would acknowledge an upload that was never completed, if another with equal parts was. The test has such a pair.

**Tests.** `CompletionRecordSimulationTest.answersARepeatedCompletionAfterAPlannedFailover`, which was an expected failure, and `answersOnlyTheSameCompletionOfANoncurrentVersionAfterAMove`.

**Still open.** An independent test by a model showed the limit above after a planned failover, for a replaced object. The stream carries versions as they are now, so a replaced one never reaches the standby.
Asking the former primary would fail after a move. A fix must stream the records of completions, with their backfill and erasure, and was not built.
`answersARepeatedCompletionOfAReplacedObjectAfterAPlannedFailover` is expected to fail.

**This fix caused a bug,** which an independent test by a model showed: after a forced failover, the repetition succeeded although the part's bytes were only in the dead home, so the client
could delete its file. It now gets 503 while any part is awaited, also after a planned failover, until the copy has arrived. `refusesARepeatedCompletionUntilItsBytesHaveLeftTheFormerHome` shows it.

**The simulation's check of events** then expected a second event for such a repetition, since it recognized one only within a shard. It now identifies a completion
by its bucket, key, upload id and version. A second event would still count as invented.
