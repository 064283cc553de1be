# A recreated bucket inherited the date of a wrong clock

Found by an independent tester, a model that wrote none of the code. [An unreleased fix](recreated-bucket-reused-a-date.md#with-a-leader-whose-clock-is-behind) caused it.

**Symptom.** One node of 0.2.0, whose clock was 30 days fast, dated some objects. After the clock was corrected, the
cluster upgraded and the bucket recreated, 20 of 20 new keys got that date. `aws s3 sync` then skipped a changed file of the same size.
It also happened without 0.2.0, after all clocks had been 10 minutes fast.

**Cause.** The successor inherited its predecessor's latest date without any bound.

**Fix.** CreateBucket ignores a date that is more than 5 s ahead of its clock. A bound of 15 minutes left the second case.

**Test.** `BucketTest.doesNotPassOnTheDateOfAWrongClock`. Without the fix, the minimum date is 30 days ahead.

## Conditions on the ignored date

With such a date ignored, a new object passed conditions on the date of its namesake in the deleted bucket. This was thought
to have no fix, because a date cannot both exceed the wrong one and be right. But only the condition needs the wrong date.

**Fix.** From feature version 4, the successor also records the unbounded maximum as `predecessor_date_millis`. A condition with a
date up to it counts every object as modified.

**Tests.** `BucketTest.recordsThePredecessorsDateThatIsMinutesAhead`, and `DateConditionTest.treatsDatesOfDeletedBucketAsModified`,
which gets 304 without the fix.

**Cost.** An object that is written before the wrong date has passed never answers its own date with 304, and refuses
`If-Unmodified-Since` with it. ETag conditions are unaffected. A bucket that was recreated before the upgrade has no such date.
