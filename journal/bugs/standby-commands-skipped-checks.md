# Three gaps in a standby's repair, removal and resync

**Found by** an independent review by a model, from reading. Each was then reproduced in the simulation.

| How it showed | Cause | Fix |
|---|---|---|
| `standby remove` deleted the only complete copy of a version whose last parts had not arrived before a forced failover. | The search for such versions ran only after a forced resume. | It also runs after a `resync --accept-data-loss`. |
| After a forced failover below feature version 5, `resync` deleted the former primary although its successor had lost bytes. | That resync replaces the whole copy, but checked only the awaited bytes. | It needs the same proof as a removal. |
| One primary that exported nothing kept every standby of a damaged home `REPAIRING`, which refused their failovers. | One failure repeated the page for all standbys, without end. | The scan goes on without that standby, which gets another scan. |

**Cost.** Those two commands scan the primary's home once.

**Tests.** `FailoverHistorySimulationTest.keepsAStandbyWithPartsThatThePrimaryLacks` and `keepsTheFormerPrimaryOfAnEarlierReleaseWhileItsSuccessorLacksBytes`;
`StandbyRepairSimulationTest.repairsAStandbyAlthoughThePrimaryOfAnotherExportsNothing`.
