# Failover

## Problem

A bucket must change its home without losing a write, while gateways have outdated maps and any step can crash.

## Choices

- **The fence is a bucket setting.** Settings already have generations, reach every shard without their coordinator, and are logged
  again after a resume. A separate fence command would have needed all three once more. A small row mirrors the setting, because every lookup reads it
  and settings can take 128 KiB.
- **One fence for reads and writes.** Closing writes first would keep reads open for about two more round trips, but needs a second
  generation and so a second change of the map, which takes longer than it saves.
- **The two ids share their low 32 bits,** and version ids mix in only those. An `origin_id` in the map would have had to reach
  a dozen call sites, and the event queues of a former home, which outlast its entry in the map.
- **A refused upload is copied.** An extent belongs to one home's catalog and session, so its fragments cannot be committed in the other.
  Failing those uploads would have been simpler, but at 3,000 uploads a second that is thousands of 503s.
- **The reverse stream has no backfill.** Both sides are equal at the swap, so it starts with the end of an empty one.

## A forced failover

- **The lease comes from the map's leader or a majority of its voters.** At first only a linearizable read granted it, so a map without a leader
  stopped every bucket with a standby after 25 s. Raft elects a leader whenever a majority is connected, so the case that matters is restarted voters, which
  have no vote. That rules out a quorum read of their logs. A voter instead compares map copies, and the promotion's 34 s start once a quorum has saved the attempt.
  - A restarted voter first fetches the newest copy that a majority of its region has. Without that, one empty disk would give a cut-off home its lease back.
  - While a voter moves, a quorum lacks at most two of the six hosts. Three of the new five could all have missed the move's end and the attempt.
  - Both arguments had gaps, which [two stale reads](../bugs/forced-failover-stale-lease.md) showed.
- **The standby's region also finishes a forced attempt.** With only the link between the two homes cut, a map leader in the primary's region found the standby unreachable after
  34 s and reopened the primary, at every attempt. Now the leader of the standby's first shard runs the same wait, and a finisher that cannot reach the standby reopens only 15 s later.
  That also covers an election in the standby's home at the wrong moment. Moving the map's leadership instead would have needed a rule in the balancer, and an election while clients wait.
- **It is checked once, before the request.** The promise concerns requests that begin after the promotion, and a request begins before its check.
- **The former primary keeps its queue.** Removing the subscriber would have released the held ranges, which the new primary awaits.
- **Pending extents are found by asking every storage node.** They keep each pending extent's placement for interim repair anyway, so awaited rows need no hints.

## A former primary's writes

| Option | Outcome |
|---|---|
| List them from its change queue | Proportional to the loss, and has changes of tags. Rejected: the queue is gone if the standby was detached, which is when most is lost. |
| List all versions that only it has | Includes those that the new primary has deleted since. |
| The same, above the standby's last position | Chosen. The abandonment records those positions. |
| Recover by copying to another prefix or bucket | Needs the customer's key, changes version ids, and escapes prefix-scoped policies. |
| Insert the row with its own number, and await its bytes | Chosen. Every later write has a higher number, so it is idempotent and overwrites none. |

Lost deletes are only listed: a former primary with rolled-back disks would otherwise delete good objects.

## The wait of a planned failover

Three changes remove sequential round trips: the swap tries the local map before it reads the leader's, the first inspection overlaps the fence, and a
gateway's refused requests share overlapping reads of the map instead of repeating their commit. They were measured only together. The longest request
in `FailoverSimulationTest` takes 0.89 s.

## Wrong guesses

- The copy of a refused upload first got its secret from a wrapper around the commit. When the copy was itself moved again, its ciphertext counted as
  plaintext and was encrypted twice. `FailoverSimulationTest` read wrong bytes. The upload now carries the secret.

## Crashes at every step

`FailoverCrashSimulationTest` crashes the command's node, the map's leader, either home's leaders or a copier, or cuts either home's power, at each of the 16 steps of a move
and the 8 of a forced failover with its recovery. `ForcedFailoverSimulationTest` adds two forced commands at once, and a standby that loses commits during the wait.

A model that had written only the three fixes of babe674b repeated this on 15 processes of that commit, on a machine with a load average of 140 to 320. Real steps cannot be
hit exactly, so it sent SIGKILL at fixed offsets. Each case ran once.

| Case | Killed | Result |
|---|---|---|
| 5 seedings, 1.2 s after the command; 20 planned failovers, after 0.5, 0.9, 1.3 and 1.8 s | Each of the command's node, the map's leader, either home's leaders and the copiers, at each offset | 0 violations in 8,457 operations with versions |
| 5 forced failovers from a home that is cut off | One of the same nodes, four times: in the wait, after the promotion, in `recover` and in `resync` | Promoted after 42 to 45 s, or 55 s without the command's node. All 10 keys were right each time, with the former primary's last write. |
| Two forced commands at once | | One promotion, after 42 s |
| Only the two homes cut apart, with the map's leader in the third region, or in the primary's | | Promoted after 41 and 45 s |

The former primary's last answer began at least 37 s before each promotion, and `fsck --verify` was clean afterwards.

## Measured

[The manual](../../docs/standby.md#figures) has the quiet machine's figures. Against the targets:

- **Missed: 2 ms more at the upload p99.** The one clean pair differs by 6 ms, and by 2 at the median. The standby's nodes share that machine's disk and
  cores, so it is an upper bound. In virtual time the p99 is equal.
- **Missed: 10,000 small objects a second,** by 1 to 10%. Their rows take 10 of the 12 s. Each object costs 1.1 ms of CPU in the standby's region and 0.4 ms in the
  primary's. With one batch of 1,024 rows in flight, a shard sends at most 5,600 rows a second in virtual time, so here CPU or syncs limit it.
- **Missed: 90% of the link.** 78% includes 2.4 s until the rows had arrived; without those it is 84%. The cause of the rest was not found.

On four cores of a machine with a load average of 200, at 150 uploads a second, the longest request of a failover took 1.3 s; an earlier
run at 300, before the shorter wait, took 3.5 s. At 400 a second, which saturated those cores, service after a loss took 55 and 62 s. In the first of those, 13 s passed before the
command's first call, and the printed time was 3.4 s before the loss. In every run with lost objects, their size equalled the bytes still awaited.

A seed of `failsOverUnderAllFaults` once never ended. The simulated operator kept repeating an `add` whose answer was lost, after a failover had promoted that standby.
