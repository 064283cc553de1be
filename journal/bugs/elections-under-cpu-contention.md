# Leaders were replaced under CPU contention

It was a known issue, from CI runs and from an independent test by a model.

**Symptom.** A cluster of ten nodes that was moved to one or two cores elected leaders again and again. A home that restarted on few cores refused
requests for up to a minute, and its replicas logged that their event loops were blocked.

**Causes.**

- The election timeout grew only after two timeouts, and through the shard's scheduler, which was the most starved thread.
- A replay queued the whole log on the shard's scheduler, which ran 256 tasks of 64 KiB between two timers. The timer that shows progress came 8 s late,
  so the replica counted as stalled and dropped all Raft messages. Its group then had another election.
- The benchmarks counted planned transfers as elections. At 30,000 uploads/s a home spreads its leaders by three of them, 4 s apart. Our runs at that rate logged no other
  change of leader. The elections in the earlier measurements may have been these; their logs are gone.

**Fix.** `MessageGaps` raises the timeout to five times the second longest delay of a heartbeat in the last 10 s, up to 4 s. Gaps of the timeout's length do not count, so a failure
does not slow the next failover. The scheduler yields after 2 ms, and a replay pauses while 4 MiB are queued. `homeward_consensus_leadership_transfers_total` counts transfers.

| Ten cold nodes | Before | After |
|---|---|---|
| New leaders in 30 s on one or two cores, with transfers | 6, 9, 9, 10, 5 | 0, 0, 3, 2, 7 |
| Stalled replicas after a crash of the home, on two cores | 12 | 0 |
| The same: seconds until no upload fails | 29 | 34 |

In the three later runs with new leaders, the balancer tried 3, 8 and 26 transfers. With 60 runnable threads per core, most uploads failed in both builds.

**Cost.** A leader that is paused while heartbeats are already late is replaced after up to 4 s. A killed one is still noticed by its sockets.
In one run of `faults.sh` at 2,000 uploads/s, none failed, and the longest wait beyond the round trip was 683 ms for a pause and 383 for a kill.
[Earlier runs](../decisions/failover.md) had 647 to 751, and 323 to 465.

**Tests.** `SlowMessagesTest.aLeaderStaysWhileItsStallsGrowBeyondTheElectionTimeout`, `MessageGapsTest`, and `MovableSchedulerTest.fewLongTasksStarveNoTimer`.

**What remains.**

- A first stall beyond the timeout cannot be told from a pause, and still causes an election. The balancer still moves the groups of a leader that is far slower than its peers.
- **A crashed home on too few cores is no faster.** Each replica replays up to about 100,000 commits per shard, at about 35 µs each in cold code, and five of them shared the two cores.
  More frequent flushes would shorten that, but [need more compaction](../decisions/commit-path.md).
