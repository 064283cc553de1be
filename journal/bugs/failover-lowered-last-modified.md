# A failover lowered Last-Modified

**Found by** an independent test by a model, on processes of 0.4.0.

**How it showed.** Keys were written and deleted in a home whose clocks were 40 s fast. After a planned failover they were written again with earlier dates, and got 304 for their old ones.

**Cause.** The new primary inherits the latest date of the deleted objects, but that was cut to 5 s after the coordinator's clock, and nothing made up for the rest.

**Fix.** It is inherited up to 15 minutes ahead, the skew that S3 accepts of a request. Beyond that, a condition with a date up to it counts every object as modified, as in a re-created bucket.
Without any limit, one clock that was a year ahead would misdate every new object for a year.

**Cost.** New objects share that date until the new home's clock reaches it. Beyond 15 minutes a date can still fall, though no condition passes wrongly.

**Test.** `FailoverHistorySimulationTest.inheritsTheDatesOfDeletedObjectsFromAFastClock`.
