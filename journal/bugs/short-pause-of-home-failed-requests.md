# A short pause of home failed requests that had time left

Found by CI, on a machine that ran at half its usual speed. `StorageNodeFailureIT` and `LossyLinkIT` saw puts
that got 503 after 3.2 to 3.9 s, although a request has 4.7 s. That run's node logs were not available. CPU
starvation and pauses of the index nodes give the same refusals at the same times.

| Cause | Fix |
|---|---|
| Each index call ended after 3.5 s, and a listing's merge after 3 s, whatever its request had left. | A client's call uses its request's deadline. |
| The deadline on the leader's clock allows for a rate error of 10%, so a commit expired after about 3.1 s. It was sent again only with 1 s left, which it never had by then. | It is sent again with 100 ms left. |
| A replica that was paused or starved attributed the missing heartbeats to its peers. Every leader stepped down, and elections and leadership transfers added up to 1.3 s to a pause of 0.9 s. | A Raft timer that is over 100 ms late waits another 300 ms, at most twice. |

The paused storage node was no cause: these refusals came from the index call, after the bytes were stored. Neither
the stalled-log detector nor the check of a leader's reachability fired.

**Measurement.** Ten nodes shared five cores under `bench record --rate 30` for 30 s. One nearby node was paused for 12 s,
and all index nodes twice for 2.8 s. Two runs of each build alternated.

| | Before | After |
|---|---|---|
| Failed puts | 19, 12 | 0, 0 |
| Leaders elected after the pauses, with transfers | 11, 12 | 0, 0 |

Requests still get 503 when the index needs longer than their deadline, as under lasting CPU saturation.

**Test.** `CommitProtocolTest.servesRequestsAfterPauseOfHomeThatEndsWithinTheirDeadline`, its sibling for listings, and
`SleepingTimerFactoryTest.leavesTimeForAHeartbeatAfterAPauseOfTheTimerThreads`.

**Cost.** A request whose index call gets no answer is refused after 4.7 s instead of 3.5 s, and a commit
that was sent before its client disconnected can be logged for that long. A starved follower notices a dead
leader up to 0.6 s later, plus the lateness of its timers.
