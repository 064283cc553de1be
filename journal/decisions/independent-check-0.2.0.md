# Independent check of 0.2.0

A model that wrote none of the code ran this check on commit `a572e3d`, and wrote this page. The store
returned no wrong or stale data, and lost none within its promises. One time limit was missed; see
[findings](#findings). A [second check](#second-check) covers the later speed work.

## Promises

They come from the requirements, and from [guarantees](../../docs/guarantees.md),
[operations](../../docs/operations.md), [power cuts](../../docs/recovery.md),
[relocation](../../docs/relocation.md) and [overload](../../docs/overload.md).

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
| `RevocationIT` (new) | After a failure, a grace period of 15 s in place of 10, and a listing before the partition | The period loosens nothing. The listing removed the case of a gateway that missed the rotation. `56e16eb` adds it, though that gateway may learn of the rotation in time. |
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

## Second check

A model that wrote none of the code repeated the check on commit `7968ac4`, after the speed work since
`0b684a1`. The store returned no wrong or stale data, and lost none. Three writes got their 503 after
more than 5 s.

| Promise | Result |
|---|---|
| P1: an acknowledged upload survives the loss of any two nodes, and a power loss | Held, with eight pairs of lost disks |
| P2, I4: reads and listings are linearizable, including cached first bytes | Held |
| A condition is evaluated atomically with its write, also for new keys and across elections | Held in 195,188 conditional writes |
| A completion has the parts that it names; each key of a batch delete has its own outcome | Held for 5,110 completions and 27,271 deleted keys |
| P3: no write is acknowledged while the home index is unreachable | Held for 7,567 writes during four cuts and three power losses of home |
| P3: the 503 comes within 5 s of the last byte | **Missed** by 3 of 29,591 refused writes, by up to 2.7 s. Paused gateways are exempt. |
| P4: a read fails rather than return wrong bytes, older bytes or a 404 | Held, also for the bytes of 37 interrupted downloads |
| P5: the backlog drains, and the nearby copies are removed | Held: a minute after the load, both distant regions stored 0 bytes. The rate was not measured. |
| F2, I2, I3: no late copy or refused write overtakes a later write or delete | Held |
| A write that gets `SlowDown` has had no effect | Held for 821 puts, deletes and completions |
| I8: a node may return with an empty or old disk; repair makes `fsck` clean | Held |
| The cluster resumes by itself after a power loss | Held |
| F3: a hot prefix is no bottleneck | None of 14,000 uploads per second failed for 25 s |
| F1, sustained overload, clock skew, flipped bits, failed syncs, a lost region, an MTU of 1,500 bytes | Not checked |
| Objects above 36 MiB, keys, TLS, node operations, forced resume, rolling upgrade | Not checked |

### Method of the second check

Twenty-two virtual machines with 3 or 4 cores ran one node each, with default settings and four shards:
nine in `sin`, nine in `usw` and four in `fra`. The first two had enough nodes to code large uploads.
Round trips were 180, 160 and 140 ms, links carried 400 Mbps, and the MTU was 60,000 bytes. Two more
machines offered load for 17 minutes:

- `homeward bench record` at 50 steps per second, judged by `homeward check` at the end.
- A new Python client with its own signer, through all gateways. Each second it started 30 races of
  conditional puts, deletes and completions on new keys, and 125 uploads of up to 1 MiB. It also ran
  large and multipart uploads, copies, range reads, paged listings beside batch deletes, and overwrites
  of popular objects. At the end it read all 196,691 keys back, and listed them from each region.
- `homeward bench` at 900 new keys and 300 overwrites per second, which verified a sample at once.

The Python verifier searches for a linearization of each key's history. In a trial history, it found
all 30 injected lost objects, stale reads and missing list entries. Of ten 412 answers that were changed
to 200, it rejected five. A concurrent put or delete can make such a change legal; the other five were
not examined.

Faults overlapped. Every 9 s, a seeded schedule picked a shard's leader or a random node to kill or
pause. The other faults were planned. Six pairs of disks were erased during a power loss of their
region. The other two pairs stayed away for 40 and 50 s, one of them under a backlog.

| Fault | Count |
|---|---|
| SIGKILL of a leader; of a random node | 23; 23 |
| Pause of 1 to 12 s of a leader; of a random node | 29; 28 |
| Power loss of one node; of a region; of the cluster | 10; 7; 2 |
| Empty disk; disk rolled back by six minutes | 16; 2 |
| Partition of regions, both ways; one way | 2; 2 |
| Partition of nodes | 3 |
| A link with 2% loss, duplicates and reordering; a link of 50 Mbps; a region's disks at 300 IOPS | 1 each |

### Findings of the second check

| Client | Operations | Acknowledged writes | Wrong answers |
|---|---|---|---|
| `bench record` | 65,795 | 27,641 | 0 |
| Python | 1,015,855 | 334,190, with 12.9 GB | 0 |
| `bench` | | 1,377,108 | 0 |

The final `fsck --verify` found all 53,274 replicas intact and none leaked. No process exited by itself.

1. **A completion's 503 can take more than 5 s.** One took 7.7 s while `usw` was cut off, and named a
   pending repair. Since `089d703`, that answer restarts the deadline, up to twice, which the guarantees
   do not mention. Another took 6.5 s during a partition within `sin`, and named a silent shard. The
   same restart would explain it.
2. **One put of 200 bytes got its 503 after 5.3 s**, while spares replaced two lost voters and its
   gateway was shedding load. Up to 2 s in the admission queue, and then 3.5 s for the index, would
   explain it. That cause was not verified.
3. **Restarted gateways now answer in time.** Within 27 s of a restart without a reachable home, they
   refused 6,873 writes in under 5 s each. Only a gateway that was paused meanwhile took longer.
4. **A batch delete gets 200 while home is unreachable**, after 3 s, and reports no key as deleted. That
   is no acknowledgement, but a client that checks only the status would miss the failure.
5. Reads of unreachable bytes waited up to 22 s for their 503, which P4 allows.

### Tests changed since the first check

The same model read the changes of existing tests from `0b684a1` to `7968ac4`, and `3c71176`, and ran none
of them. For unit tests, it read the removed lines and their replacements.

| Test | Change | Verdict |
|---|---|---|
| `DataLossIT` | Erases an object of 1.3 MB in place of 300 KB, which the journal now restores | As strict: the same fault and assertions |
| `IndexCorruptionIT` | After a failure, flips each table once, and never recreates a deleted one | As strict. A retry could undo the damage; that this caused the failure is not proven. |
| `SmallAppendTest.sharesOneAppendAmongConcurrentUploads` | 5,000 uploads per second in place of 2,000, with the same bound | **Weaker**: it allows an append every 0.8 ms, from 2 ms. It follows the deliberate change in `300c699`, and is no fault test. |
| `UploadTest.releasesRangesOfAbortedAndRejectedUploads` | Aborts after one chunk of 1.5 MiB in place of 2 MiB in smaller chunks | Still exact, but narrower: the abort releases only one chunk. |
| `BackpressureTest`, `ReadAndCopyTest` | Twice the bytes, for the larger chunks | As strict |
| `ConnectionMoveTest` | Large uploads spread only when they are concurrent | Follows changed behaviour, with exact assertions |
| `PacerModelTest` | Utilization 0.97 and a queue of 12 ms at 10 Mbps | Stricter: the bounds that the first check found weakened are back. |
| `RefusalDeadlineTest`, `StorageFaultIT`, `NodeOperationsIT`, `OldBytesSimulationTest`, `RpcNodeTest` | Add cases under the same bounds | Stricter |
| The simulation's client | Has a deadline for each request, and only locates a copy's source | As strict |
| The rest | New signatures and added cases | As strict |
