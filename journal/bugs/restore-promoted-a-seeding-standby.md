# A restore promoted a standby that was still seeding

**Found by** an independent test by a model, which read the code. A unit test shows it; it was not run on processes.

**How it showed.** A bucket failed over, and got a new standby. Its primary was then restored to a complete standby of the earlier one. The new standby became the primary with part of the rows,
and the complete copy was frozen as outdated, so `recover` would not return its objects.

**Cause.** Among copies that had taken no writes, only the generation counted.

**Fix.** Each shard reports whether a backfill runs, and a seeded copy wins. The later one is frozen, and `recover` returns what only it has.

**Cost.** A standby in a repeated backfill counts as seeding too, although it may have every row.

**Test.** `CopyRolesTest.prefersARestoredCompleteStandbyToALaterOneThatIsStillSeeding`.
