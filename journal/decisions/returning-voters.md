# A new identity at every start

## Problem

Raft assumes that a voter remembers its votes and acknowledgements. A voter with an empty or
rolled-back disk and two lagging voters are a majority that elects a leader without the latest
commits. A rolled-back disk cannot be recognized locally.

## Options

- **Keep the identity, and withhold votes until the replica has caught up.** It needs its own proof
  of "caught up", and a leader's memory of what the replica once acknowledged stays wrong.
- **Take a new identity at every start.** To Raft, the old voter has died and a new one is added, so
  its ordinary proof applies, and an old disk is merely a head start. We chose this. It costs up to four
  configuration entries per restart, and a procedure for the case that no quorum is left.

Replacing the identity in one joint change would be shorter, but JRaft confirms reads against the new
configuration alone, whose majority need not intersect the old one's.

## Resuming without a quorum

The first idea was to append the new configuration to the best log by hand. Two concurrent attempts
could then write different entries under one term and index. Instead, the best replica receives the
configuration in memory and has to win an ordinary election. Identities are reserved per attempt, so
no ballot or lock is needed between coordinators.

Creating a group is the same procedure on empty logs, so the rare path runs in every test.

A forced resume can lose entries that an absent voter has already applied. Counting forced resumes in
the high half of the term needed no stored field, keeps the comparison of logs right, and rules out a
collision with the absent voter's terms.

### Why a resume waits for all five voters

In a fault run, uploads stopped for 40 s while two voters were absent and others had restarted. That wait
is required. A commit may be on only three disks, and a restarted disk may be rolled back. Three voters
that have not restarted elect a leader without any resume, so at a resume at least three are absent or
restarted, and a commit may be on exactly those:

| Absent | Restarted among the others | The commit's only good copies |
|---|---|---|
| 2 | at least 1, which may be rolled back | the two absent voters |
| 1 | at least 2, which may both be rolled back | the absent voter |

Both cases lose at most two disks, so P1 covers them. Witnesses cannot replace the absent voters, since
they are up to 3 s behind.

## What failed

- A voter that restarted within one election timeout still counted as live. Its successor was added as
  a sixth voter, and two further failures blocked the group. A joiner now supersedes the old identity
  whatever the leader last heard from it.
- `RandomVoterFaultsTest` found that closing a replica did not wait for the deletion of superseded rows,
  and its logs showed cancelled snapshot downloads outliving their replica. After both fixes, four seeds
  of 360 faults each passed, all at once on two cores of a loaded machine.
- The status called a group whole as soon as the leader had appended the entry that adds a voter. JRaft
  uses a joint configuration even for one voter, so cutting off two other voters in the next
  milliseconds left no majority of the old four, and `ReturningVoterTest` timed out on a loaded machine.
  The status now counts a change once it is committed.
- In an idle group, adding a voter could hang until the next write. JRaft starts the replicator before
  it waits for the voter to catch up, and checks only when an append is answered. The leader now
  proposes an empty entry once a second while an addition is pending.
- After a failed append, JRaft's log thread no longer answers the question for the last log id, so a
  vote blocked its thread, and the replica's shutdown, forever. The shutdown now interrupts such threads.

## Restart and rebuild

`benchmarks/consensus.sh rebuild 1 4ms 5000000`: 5 million incompressible rows, 1.25 GB, with five
hosts in one process on a machine at a load average of 40.

| Disk | Time until the host is a voter again |
|---|---|
| current | 1.0 s, without the start of a JVM |
| empty | 15.9 s: 5.7 s to copy the snapshot, and 10 s to apply the log behind it |

The rows survive a restart, so only the entries since their last flush are applied again. Rebuilding
them from the snapshot at each start would have been simpler, but would have forced frequent snapshots,
and therefore a log too short for a restarted node to catch up from.

## A spare that dies during a move

Two decommissions used both of a group's moves, and the leaving nodes were dropped only together. A
spare that died before it voted kept one of them a voter, so the limit blocked the very replacement that
would have ended the move. Leaving nodes are now dropped one by one, and the limit applies only to live
voters. The in-memory model had hidden this, because it changed its voters at once.
