# A new standby awaited a former copy's bytes forever

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A home was destroyed while a nearby region had a backlog. The operator failed over and added a new standby. The primary copied the
backlog, and the nearby region then died. The standby stayed `FOLLOWING` with 33 MB awaited, also after a `resync`. A planned failover
exited with 0, and made 33 of 40 objects unreadable that were intact in the former primary.

**Cause.** A primary exports the fragments that it awaits itself. Their arrival is not a change, and a backfill keeps a standby's awaited row,
so nothing told the standby. The check before a planned failover ignored all awaited bytes.

**Fix.** `ObsoleteSources` finds the awaited rows whose fragments are outside the primary's home, or lost or released there, while the primary
has its own copy. That also covers restores of either copy. A standby shard's leader cycles through its queue, and replaces such rows by
a repair, which gives them a new number and the primary's secret. A planned failover is refused while one remains. An object that both copies
lack does not prevent it, since a failover is also the remedy for a primary's lost bytes.

Queueing a change when the primary stores awaited bytes was not built: it would double the changes of every move, and miss a restored standby.

**Tests.** In `AwaitedBytesSimulationTest`, `redirectsANewStandbyToTheBytesThatItsPrimaryHasCopiedSince` and
`refusesAPlannedFailoverUntilTheStandbyIsRedirected` failed without the fix. `VersionImportsTest.replacesOnlyTheObsoleteAwaitedRows` covers parts. The restores have no test.

**Cost.** A new field of `VersionRepair`, so below feature version 5 only the refusal applies. The standby of a bucket that has failed over checks 2,000
awaited rows per shard every 2 s, which takes up to three calls per shard of the primary. After the removal of a home, an accepted loss or lost commits, such a bucket's planned
failover first scans the standby's whole queue.
