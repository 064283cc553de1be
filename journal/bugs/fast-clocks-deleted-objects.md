# Three fast clocks deleted new objects and uploads

Found by an independent test, by a model that wrote none of the code.

**How it showed.** Three of five index nodes ran 8 days ahead for a minute. A rule of 5 days deleted 20 of 20 new
objects, 20 of 20 unfinished uploads went too, and `status` had no warning.

**Cause.** Lifecycle rules, the expiry of uploads and the age limit of events trusted the median of the
home's clocks.

**Fix.** They use `Scheduler.findAgreedEpochMillis`, which `ClockAgreement` sets from the clocks of the home's index nodes
and of five more nodes per region:

- It is the slowest of them, so any number of fast clocks delete nothing early while one is right.
- It is absent while they differ by over 15 minutes. `status` names the two extremes, and
  `HomewardClocksDisagree` pages.
- A silent node's last reading stays, and a starting node waits up to 10 s for every reading.
- It follows the home's corrected clock at no more than twice the monotonic rate. After a jump ahead,
  either the new time is wrong, or the dates from before it are too early. The wait is at most 14 days, or a home
  that started in 1970 would never expire again.
- The first version kept a jump in the memory of the nodes that saw it, and a second independent test showed that restarting those two
  expired new objects. Now each node adopts its peers' trusted time, and saves it during a jump. They exchange the time, not the
  jump's length, which would survive the clocks' return.
  Each exchange loses its latency, which prolongs the wait by about 1% in the simulation.
- After those 10 s, three fast nodes that had restarted without the others agreed among themselves, as an independent review by a model noted.
  So each node saves the agreed time every 5 minutes. While it has never read some clock, it stays within 15 minutes of that time plus its own running time.
  Waiting for every clock would have ended all expiry beside one dead node. Now that only delays it by the node's downtime.

A wider median was rejected: one bad time server can hold any majority. So was a clock that never jumps, since a
home that starts with the wrong time would then keep it.

**Limits.** If every surveyed clock is wrong from the start of every index node, nothing can tell. Dates are still
those of the median, so an object that slow clocks have dated expires by that date, at the earliest once the
wait after their correction has ended. A rotated key's expiry and grace periods still follow the median; they
cause errors, not deletions.

**Cost.** One slow clock delays all expiries. Each index node makes one call per surveyed node every 2 s. It needs feature
version 5.

**Tests.** `ClockAgreementTest`, `ExpiryGuardsTest.expiresOnlyWhileTheClocksAgree`, and
`uploadExpiresOnlyWhileTheClocksAgree`.
