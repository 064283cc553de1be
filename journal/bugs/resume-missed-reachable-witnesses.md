# A resume missed witnesses that it could have heard

The limit of 16 was left over from [an earlier fix](late-witness-only-logged.md). The model that removed it found the
other three causes by reading the code.

**Symptom.** A shard resumed from old disks without consent, and served earlier versions.

| Cause | Fix | Test in `LateWitnessTest` |
|---|---|---|
| It asked 16 nodes per region. | It asks all. | `asksEveryNodeOfALargeRegion` |
| A new or wiped remote node counted as a witness. | Only a node that has heard from the shard counts, unless all remote nodes answer. | `aWipedNodeDoesNotReplaceAnAbsentWitness` |
| A witness knew only what one of its event loops had heard, up to 3 s before. | It answers with the latest commit of all loops that serve clients. | `aGatewayWitnessesTheLastWriteOfEachEventLoop` |
| A commit that an earlier rollback had lost was not beyond the log. | Each answer is also checked against the shard's history of resumes. | `findsALostCommitBehindTheLogAtTheNextResume` |

Each test fails without its fix, as does `ResumeConsentTest.aWitnessedCommitOfAnotherHistoryNeedsConsent`.

The second fix alone would block a shard without commands, which no witness had a position for. So a node now records
that it has heard from a leader at all, and saves that within a second. Earlier releases do not, so that fix needs
feature version 3.

The check after a resume [still used one event loop](loss-check-used-one-event-loop.md), and the last fix
[needed current rows](lagging-rows-ignored-a-witness.md).

## What cannot be fixed

Take remote nodes A and B, of which B is down when the home's disks are copied.

1. The home commits more, which A sees. A dies, the copy is restored, and B returns.
2. The home loses power at the moment of the copy. A dies, and the home and B return.

Every running node has the same disk and gets the same messages in both. A shard that waits in the first waits in the
second, which is a power cut with one dead node. If A is a whole region, it is a power cut with one region cut off.

- **Waiting for every remote node** was built. The expected failure `awaitsTheOnlyWitnessOfACommit`, which is the first
  run, then passed. `aPowerCutNeedsNoAnswerFromADeadNode`, the second, failed.
- **Waiting for a majority, or for a fixed time,** was not built: the same two runs exist with more nodes like B, or
  with A dead for longer.
- **Gossip between witnesses** was not built. Every node already polls each leader, and B was down.
- **Syncing each commit to a quorum of remote nodes** would make A unnecessary, and was not built. An upload at home
  would wait for the link, and fail while the other regions are cut off.

**Cost.** Each attempt to resume a shard makes one call per node. A home that restarts while only new or wiped remote
nodes answer waits for one of the others, or for consent.
