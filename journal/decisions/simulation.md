# A simulation that can show its own sensitivity

## Problem

Races between commits, recovery and relocation need a message that is seconds late at the right
moment. Multi-process tests inject a few faults per minute, and cannot repeat a run.

## Decisions

**The log is the oracle.** A linearizability checker sees only answers, so it notices a released
range much later, if at all. The simulation applies every command to a reference replica, and checks
the invariants after each. Every client write carries a tag, which ties its effect to its request.

**Fences are removed from outside.** A switch in production code that disables a fence is a hazard.
The tests rewrite commands between the log and the state machine.

**Consensus is ideal.** JRaft has its own threads and clocks, so it cannot run in virtual time.

## What the removed fences taught

The first fault mix passed 200 seeds, and the removed fences showed how little that meant:

| Removed | First mix, of 10 seeds | With delays of a link and of single steps, of 20 | With a narrow mix, of 10 |
|---|---|---|---|
| Deduplication | 10 | not run | not needed |
| Closing a bucket | 9 | not run | not needed |
| Session fence | 2 | 3 | 9 |
| Deadline | **0** | 6 | 6 |
| Lease check | **0** | **0** | 3 |

Delaying everything that a node sends also delays its appends, so its uploads never reached a
commit. A late completion of a relocation does harm only while the next worker is still copying,
which took too short a time until reads were slowed as well.

## Result

With the fences in place the simulation found no violation: 200 seeds of the final mix, and about
450 runs of earlier mixes. A run simulates 3 to 15 minutes in 2 to 7 s. It does not cover
decommissioning, the removal of a region, or disks that stay full.
