# `undelete` undid newer writes, and reported wrong outcomes

Found by an independent test, by a model that wrote none of the code.

| How it showed | Cause | Fix |
|---|---|---|
| With one gateway 5 minutes ahead, it replaced 20 of 20 writes from after its start. | It took its start from the gateway's clock, and compared it with dates from the home's. | A listing of versions has the corrected time of the index node that merged it. |
| It printed `restored` for keys that gave 404, or an older version. | It removed markers without a condition, although the key was deleted again, or the version destroyed, after the listing. | Each removal requires the listed newest marker, and the version to restore. A failure gives `newer_write` or `version_destroyed`. |
| It printed `unchanged` for equal bytes with other tags. | It compared only the headers of a HEAD. | It compares the tags. |

**Cost.** Two more requests for a tagged key with equal bytes. The home's time needs feature version 5. So do the
conditions on a delete, and below it the command copies instead.

**Tests.** `VersionedBucketTest.aListingOfVersionsHasTheTimeOfTheHome`,
`VersioningIT.undeleteRemovesNoMarkerOfAKeyThatChangedAfterItsListing` and `undeleteRestoresTheTagsOfEqualBytes`.
`undeleteReportsConcurrentWritesAndKeepsThem` had expected `restored` for a deleted key that was written again.
