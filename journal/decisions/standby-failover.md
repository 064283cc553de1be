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

- **2 ms more at the upload p99: within the noise.** The first pair, on one shared disk, differed by 6 ms. Three alternating pairs of 20 s on tmpfs (8c1fae5b) gave 194.9, 197.8 and
  205.8 ms without a standby, and 198.1, 203.3 and 204.7 with one. The mean difference is 2.5 ms, and the runs without a standby span 10.9. The medians differ by 0.5 to 2.9 ms. The standby's nodes share
  that machine's cores. In virtual time the p99 is equal.
- **10,000 small objects a second: met in one run,** with 12,933 for 161,936 versions. Before 3bec98dd, two runs gave 8,956 and 9,911, and their rows took 10 of the 12 s.
  - On ten busy cores, the standby's shard threads took the most CPU, 0.39 of 1.1 to 1.3 ms per object for all five replicas. Three quarters of their native samples were point reads.
    A new version took eight of those, of which half repeated an earlier one or could not find anything. They are gone.
  - One batch is in flight per round trip. Batches and the copier's window grew from 1,024 to 2,048 rows, and the backfill's queue from 2,048 to 6,144.
  - The changes were measured only together, beside other changes, and not alternately with the earlier commit. A larger bucket also gains from the fixed 2 to 3 s of start and end.
- **90% of the link: missed from the command to the end, and about met once the link's rate is known.** The quiet machine had 78% for 3.2 GB at 1 Gbps. On ten busy cores, 1.13 GB at 500 Mbps
  had 80% in all. The first 7.6 s carried only 223 MB: the command takes 2.5 s, and the pacer starts a link that it has never used at 50 Mbps. The next 14 s had 92%. That is one run.
  A sampler of that rate in the benchmark was removed again: scraping five nodes took 3 s, too long to date a sample.

On four cores of a machine with a load average of 200, at 150 uploads a second, the longest request of a failover took 1.3 s; an earlier
run at 300, before the shorter wait, took 3.5 s. At 400 a second, which saturated those cores, service after a loss took 55 and 62 s. In the first of those, 13 s passed before the
command's first call, and the printed time was 3.4 s before the loss. In every run with lost objects, their size equalled the bytes still awaited.

A seed of `failsOverUnderAllFaults` once never ended. The simulated operator kept repeating an `add` whose answer was lost, after a failover had promoted that standby.
