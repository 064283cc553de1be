# The simulation of the operator's commands

## Problem

Independent tests by models found commands that destroyed acknowledged objects and exited with 0. Each needed a second event after a first one, and no simulation
had a forced failover, a removal or a restore. A first random sequence had one bucket, no faults and no removals, and called the services below the admin API.

## Design

The invariant: a command without consent loses nothing, one with consent loses only what it has named, and `lost-keys` lists whatever is unreadable.

- **The production handlers run.** Drains, lists of risks, `lost-keys` and the text of a failover are in `operations`, whose handlers block. Each call gets a virtual thread whose scheduler is the
  simulated process's, so a seed still determines the run. That needs a constructor of the JDK that is not public.
- **The model is a black box.** `BucketModel` has the clients' writes and the commands' output, and knows no copies or extents. A write is certain, possible or absent. A consent makes the
  writes that it names possible, and a listing or a read that shows one makes it certain again. The checks of the index (I5 to I7, V3, E1) run as well.
- **The operator follows the manual,** including `lost-writes`, the repeated deletes and the deletes of lost keys. At the end every standby must take over, and `fsck` must be clean.
- **A run** has three homes, two nearby regions, three buckets and 12 steps. The seed chooses versioning, lifecycle rules, faults and backlogs, and favors one group of steps.

| Option | Outcome |
|---|---|
| Repeat the handlers' logic in the test | Not built: it would have missed the two bugs below that are in the handlers' output. |
| A platform thread in lock step | Not built: it wakes while the task that has completed its future still runs. |
| Take a forced failover's loss from the map | It hid that the command printed no loss. The model now parses the output. |
| Choose all steps evenly | Of the three earlier bugs, it found only the third, in 3 of 156 seeds. The others passed about 100 and 150. |
| Favor groups of steps, with backlogs of whole regions | The first two still passed 94 seeds. Later uploads joined the backlog, so the drain waited for those. |

## The failing seeds

Seeds 51 and 68 of the first sequence failed because a restore had no downtime. A trace showed a batch that was sent 70 ms before all nodes stopped, and applied by a restored process
12 to 14 ms afterwards. No connection outlives both its processes. With a second of downtime both passed.

| Failure | Wrong | Change |
|---|---|---|
| A forced failover named no loss | [The product](../bugs/failback-to-a-frozen-copy-named-no-loss.md) | |
| An unreadable object was not listed | [The product](../bugs/lost-keys-omitted-bytes-pending-in-a-former-home.md) | |
| A move left an object unreadable | [The product](../bugs/standby-kept-awaiting-a-purged-copy.md) | None yet |
| I7: a cut-off former primary awaited a range that its successor had expired | The check: nobody reads that row | It omits what such a copy awaits. |
| A promoted standby awaited released ranges | The check: clients had deleted those versions in the former primary, whose erase deadline then detached the standby | Such a version may lack its bytes, if it is listed. |
| A `resync` never ended, since disks were "100% full" | The simulated disk: its size of 2^63 overflowed the capacity after a restart | These runs have disks of 1 TiB. |
| A forced failover never ended | The operator: with one home cut off and another restarted, the map awaits all its voters | The home returns after an interrupted command. |
| A home's removal was refused while a nearby region was cut off | The operator | It repeats the command. |

## Does it find the earlier bugs?

Each fix was taken out of a scratch copy. The failing seeds passed with the fix; 124 and 138 were not repeated on unchanged code. The runs were stopped by time, so their counts differ. Seeds shift with any change of timing.

| Bug | Taken out | Failing seeds | Violation |
|---|---|---|---|
| [`recover` replaced later writes](../bugs/recover-replaced-later-writes.md) | The home's record in the minimum number, and `CONFLICT` | 7 and 65, of 97 | The versions are not in the order of their writes |
| [`region remove` dropped awaited bytes](../bugs/region-removal-dropped-awaited-bytes.md) | The drain's wait for awaiting buckets | 12 and 32, of 36 that mostly favor removals | Lost without consent |
| [A move deleted the only bytes](../bugs/move-deleted-the-only-bytes.md) | The scan of a new standby, and both proofs | 373, of about 240. With evenly chosen steps: 10, 124 and 138, of 156. | Lost without consent |

## Result

Of seeds 1 to 200, 199 passed, and seed 179 showed [a bug](../bugs/standby-kept-awaiting-a-purged-copy.md) that is now fixed. They ran 284 forced and 248 planned failovers, 429 moves, 116 restores and 321 removals of regions in the passing seeds, refused ones included.
A seed takes about 15 s.

## Not covered

Witnesses and the consent to resume, which the model of consensus lacks; `shard import`; added nodes and regions; suspended versioning; master keys; feature versions below 5;
flipped bits; and a restore in a cluster without a nearby region. After a restore of only some homes, a bucket of such a home may lack any bytes that `lost-keys` lists.

## The earlier sequence stays

An independent review by a model found the new sequence broader but less strict than the one that it replaced: it accepts whatever `lost-keys` lists after a forced failover, retries reads, and mostly has small clock offsets.
So the earlier one still runs, unchanged, as `OneBucketOperatorSimulationTest`. Two exemptions of the new one are wider than their reasons: that for a once-detached standby outlasts its `resync`,
and a failed failover to a frozen standby excuses all its writes.
