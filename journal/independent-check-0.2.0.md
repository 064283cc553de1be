# Independent check of 0.2.0

A model that wrote none of the code ran this check on commit `a572e3d`, and wrote this page. The store
returned no wrong or stale data, and lost none within its promises. One time limit was missed; see
[findings](#findings).

## Promises

They come from the requirements, and from [guarantees](../docs/guarantees.md),
[operations](../docs/operations.md), [power cuts](../docs/power-cut.md),
[relocation](../docs/relocation.md) and [overload](../docs/overload.md).

| Promise | Result |
|---|---|
| P1: an acknowledged upload survives the loss of any two nodes | Held, with four pairs of lost disks |
| P2, I4: reads and listings in every region are linearizable, with any clocks | Held |
| P3: no upload is acknowledged while the home index is unreachable | Held |
| P3: the 503 comes within 5 s of the last byte | **Missed**: up to 6.8 s, and 8.9 s after a restart |
| P4: a read fails rather than return wrong bytes, older bytes or a 404 | Held |
| P5: the backlog drains, and the nearby copies are removed | Held: nothing was pending after each round, and at most 29 MB were left in a region. The rate was not measured. |
| F2, I2, I3: no late copy or refused write overtakes a later write or delete | Held |
| I8: a node may return with an empty or old disk | Held |
| Spares replace lost voters; lost extents are repaired; `fsck` becomes clean | Held |
| The cluster resumes by itself after a power loss | Held; in five timed restarts, uploads succeeded after 10 to 20 s |
| An upload that overload refuses has had no effect | Held for all 669 that were read back |
| A lost region costs only what was not home, and `lost-keys` lists it | Held |
| F1, F3, throughput, flipped bits, failed syncs, coding in nearby regions, blocked UDP | Not checked |
| Keys, TLS, node operations, forced resume, rolling upgrade, installation | Not checked |

## Method

Seventeen virtual machines ran one node each, with default settings and four shards: eight in `sin`
(all roles, 4+2 coding), five in `usw` and four in `fra`, with 3 or 4 cores. Round trips were 180, 160
and 140 ms, links carried 200 to 300 Mbps, and the MTU was 1,500 bytes. `sin`–`usw` lost at least 0.02% of its
packets. Four rounds of load, 12 minutes in all, came from another machine:

- `homeward bench record` at 50 steps per second, judged by `homeward check` after each round.
- A separate Python client with its own signer and verifier. It uploaded 170 new keys per second of up to 3 MB
  through four gateways, about 3 MB/s through each of the three distant ones. It read 15% of them at once
  through a random gateway, and every key after the round. Those of the first three rounds were read again at the end.
- `homeward bench` at 400 overwrites per second, so that appends were batched.

`fsck --verify` ran after each round. The metrics of one gateway showed commits over QUIC and requests shed by
admission control. An object was `HOME` 7 s after its upload under steady load, which indicates streaming.

Faults overlapped. Kills and pauses followed a seeded random schedule on each node; the others were
planned. Three pairs of disks were lost 5 to 8 s before a power loss of their region or the cluster, and one
stayed away for a minute. Pairs in one region were lost only after a clean `fsck`.

| Fault | Count |
|---|---|
| SIGKILL | 46 |
| Pause of 1 to 20 s | 33 |
| Power loss of one node; of a region; of the cluster | 4; 3; 4 |
| Empty disk; disk rolled back by minutes | 7; 2 |
| Partition of regions, both ways; one way | 2; 3 |
| Partition of nodes | 3 |
| Loss of 0.5 to 3% for 45 to 50 s, with duplicates and reordering or a cap of 50 Mbps | 3 |
| Clock set 150 s ahead or 40 s back | 5 |
| 14,000 more uploads per second through one gateway for 70 s | 1 |
| `usw` lost for good under load, in a fifth round of 22 s | 1 |

## Findings

| Client | Operations | Acknowledged writes | Violations |
|---|---|---|---|
| `bench record` | 46,836 | 16,506 | 0 |
| Python | 120,700 uploads, and their reads | 83,752 | 0 |

Every `fsck --verify` was clean, and no process exited by itself. None of the 3,067 Python uploads
that began and ended during five cuts of their region from home was acknowledged. After the loss of
`usw`, 243 of its 1,876 acknowledged Python uploads failed to read. They were exactly those in
`lost-keys`, and all dated from its last 3.3 s. The rest were intact.

1. **A 503 can take more than 5 s.** Twice, as home became reachable again while one shard did not answer,
   three running gateways answered 91 uploads in all between 5 and 6.8 s after their last byte. The times
   fit one cause: an upload whose body is already in the socket waits up to 3 s for a session
   (`MAX_START_WAIT`), and then gets the full 3.5 s of `INDEX_REQUEST`. Another 190 uploads took up to
   8.9 s, at gateways that had restarted about 10 s before, during a power loss of `sin`; that cause was not
   verified. Paused gateways are not counted. The Python client saw 21,359 answers of 503 in all.
2. **Uploads stopped everywhere for about 40 s** while two home nodes were away, after brief pauses and
   kills of four others. They resumed 10 s after those two returned. This fits the documented rule that a shard
   which lost its majority waits for all five voters. All uploads were refused, though, not
   only those of one shard.
3. **The overloaded gateway served little.** It acknowledged 1,205 uploads per second of the 14,000, during other faults, and
   most new connections of the Python client to it failed. Both clients shared a machine, so that machine's limits
   may be the cause. The other `usw` gateway that was measured kept serving.

## Changed tests

The same model read the changes of existing tests from `194ec53` to `56e16eb`, and ran none of them. For
the S3, RPC, storage and client tests, it read the removed lines and their replacements.

| Test | Change | Verdict |
|---|---|---|
| `RateControllerTest` | Deleted with its controller, in favour of `PacerModelTest`, which has five senders | **Weaker at 10 Mbps**: utilization 0.95 and a queue of 16 ms, from 0.97 and 12 ms. The other cases have counterparts with equal or tighter bounds, except that noise is modelled differently. |
| `RaftGroupTest.acknowledgesNothingThatAMajorityFailedToWrite` | A replica now recovers, so it asserts a disk fault in place of `FAILED`, and then the recovery | It accepted a damaged leader. As strict since `56e16eb`. |
| `WithdrawalIT` (new) | After a failure, a grace period of 15 s in place of 10, and a listing before the partition | The period loosens nothing. The listing removed the case of a gateway that missed the rotation. `56e16eb` adds it, though that gateway may learn of the rotation in time. |
| `CommitProtocolTest` | The latency bound under stalls of a round trip went with the duplication policy | Narrower. `BatchExchangeTest` bounds the delay under loss, for the transport alone. |
| `GatewayFailureIT` | Proves each in-flight state in place of sleeps; waits for the recovery itself | Stricter |
| `CopyHomeIT` | Requires a 503 for the object's tail; repeats the setup until the clip is in one extent | Stricter on the answer. It no longer reads the first bytes while cut off. |
| `NodeLossIT` | `repair_delay` is 3 s again, and the grace period is the default | The original timing |
| `VoterFaultsIT`, `IndexFaultsIT` | Require that the checked requests exist | Stricter |
| `RandomFaultsIT` | A second seed cuts the home links | Stricter |
| `AdminIT`, revocation | No longer waits for the shards | Stricter |
| `AccessKeysTest`, `TopologyTest` | Call from an index node; expect a failure in place of `false`; a removed node only learns of its own removal | As strict |
| `ConnectionTest`, full buffers | A slow store fills them, since stalled viewers now return theirs | As strict, with `OverloadTest` for stalled viewers |
| The simulation | Exempts writes and extents from before a loss of commits; adds a fault and invariants | Those exemptions apply only to the new `LOST_COMMITS` mix. The others are stricter, but each seed has a new schedule. |
| `BackpressureTest`, `DrainTest`, `ReadAndCopyTest`, `StorageFormatIT`, the harness | Add cases, three event loops and leak detection | Stricter |
| `NodeOperationsIT`, `UnitsTest`, `FormUploadTest`, `UploadValidationTest`, `boto3_check.py`, `DeploymentIT` | Follow changed behaviour | No fault limit changed |
| `StorageFaultIT`, the tests of hedging | No change of limits or assertions | As strict |
| The rest | New signatures and added cases | As strict |
