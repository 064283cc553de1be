# Independent check of 0.1.0

A model that wrote none of the code ran this check and wrote this page. The store returned no wrong or
stale data, and lost none. One time limit was missed; see [findings](#findings).

## Promises

They come from the requirements, and from [guarantees](../../docs/guarantees.md),
[operations](../../docs/operations.md) and [deployment](../../docs/deployment.md).

| Promise | Result |
|---|---|
| P1: an acknowledged upload survives the loss of any two nodes | Held, with five pairs of lost disks |
| P2, I4: reads and listings in every region are linearizable, with any clocks | Held |
| P3: no upload is acknowledged while the home index is unreachable | Held |
| P3: the 503 comes within 5 s of the last byte | Held between regions. **Missed** inside the home region. |
| P4: a read fails rather than return wrong bytes, older bytes or a 404 | Held |
| P5: the backlog drains, and the nearby copies are removed | Held. The rate was not measured. |
| F2, I2, I3: no late copy or refused write overtakes a later write or delete | Held |
| I8: a node may return with an empty or old disk | Held |
| A spare replaces a lost voter; lost extents are repaired; `fsck` becomes clean | Held |
| The cluster resumes by itself after a power loss | Held; uploads succeeded 9 to 10 s after the two restarts that were timed |
| F1, F3, throughput, flipped bits, failed syncs | Not checked |
| Keys, revocation, TLS, node and region operations, forced resume, installation | Not checked |

## Method

Fifteen virtual machines ran one node each, with default settings and four shards: six in `sin`
(4 cores, all roles), five in `usw` and four in `fra` (2 cores). Round trips were 180, 160 and 140 ms.
The load ran for 22 minutes on a sixteenth machine without faults. It began on commit `0ab8b3a` with
empty disks. The third power loss of the cluster upgraded it to `6eba7c8` for the last 4 minutes.

Two clients ran at once:

- `homeward bench record` at 30 steps per second, judged by `homeward check`.
- A separate Python client with its own signer and checker. It overwrote and deleted 16 keys through
  random gateways, and uploaded 8 new keys per second of 16 B to 5 MB. It read each acknowledged write
  from another region at once, listed keys, and read every key back at the end. Its checker reported
  both a stale read and a lost object that were planted in a history.

Faults overlapped. Some followed a seeded random schedule, and some were fixed combinations, such as
two lost disks directly before a power loss of the cluster. A power loss drops unsynced writes. The
next pair of disks was lost only after `fsck` had found no under-replicated extent.

| Fault | Count |
|---|---|
| SIGKILL | 19 |
| SIGSTOP for 2 to 26 s | 22 |
| Power loss of one node; of a region; of the cluster | 9; 1; 4 |
| Empty disk; disk rolled back by minutes | 5; 5 |
| Partition of regions, both ways; one way | 6; 4 |
| Partition of nodes, both ways; one way | 10; 4 |
| Clock set to an offset of up to 200 s either way | 47 |
| `sin`–`usw` capped at 4 Mbps, far below the load, for 145 s | 1 |

## Findings

| Client | Operations | Acknowledged writes | Consistency violations |
|---|---|---|---|
| `bench record` | 52,212 | 20,880 | 0 |
| Python | 91,532, of which 10,411 final reads | 23,240 | 0 |

The Python client's uploads were compared with the times of eleven cuts of the home index. None that
began and ended during a cut was acknowledged. About a minute after the load, no byte was pending and
`fsck --verify` was clean. After two minutes, `usw` and `fra` stored 0 B apart from their read caches.
No process exited by itself.

1. **A 503 can take more than 5 s.** The home region was twice split into three pairs of nodes, so
   that its gateways lost both the index and most storage nodes. In the second split, with no other
   fault, ten uploads that began in the first 3 s got their 503 after 5.5 to 8.4 s. None was
   acknowledged. The likely cause, not verified, is that the appends time out before the commit's
   deadline starts. In cuts between regions, the slowest 503 of a gateway that was not itself paused
   took 3.6 s. Commit `6f084fa` addresses this, and came after the run. A one-minute
   repetition on `22c01e5`, with empty disks and two such splits, had no consistency violation in
   4,295 operations. Six 503s still took 5.1 to 5.6 s, which is within the 6 s that the guarantees
   then stated for this case, but above the original 5 s. The full check was not repeated.
2. On the link capped at 4 Mbps, connections between nodes timed out, `status` showed three `usw`
   nodes as `UNKNOWN`, and `fsck` could not check that region. It recovered without an operator.

## Changed fault tests

The same model read each change of an existing fault test up to `6eba7c8`.

| Test | Change | Verdict |
|---|---|---|
| `TopologyTest.keepsALostRegionOutAfterItsReturn` | `join` takes a new argument. The history shows no other change. | As strict |
| `RegionOperationsIT` | Reads the lost object without retries | As strict: the same assertions, and no retry can hide the first answer |
| `ReturningVoterTest`, `RaftTestCluster.awaitVoters` | Waits for a third snapshot, and for voting states | Stricter |
| `CopyHomeIT`, lost region | Deleted in favour of `RegionOperationsIT` | Weaker: no load, and no check after the return. Restored in `c2e6dcf`. |
| `CopyHomeIT.assertReadFails` | Reads the whole object, and also accepts a broken connection | Slightly weaker: any client-side error passes. Old bytes and a 404 still fail. |
| `GatewayFailureIT`, multipart | Expects exactly three copies, not under 1.9 | As strict: five home nodes do not code, and no garbage byte is allowed |
| `NodeLossIT` | `repair_delay` from 3 to 10 s; `grace_period` 3 s; asserts the nearby repair | A change of timing, but no assertion or timeout is looser |
| `RandomFaults`, `RandomFaultsIT` | Cuts only links of the home region; waits for healthy groups | Stricter on those links. Each seed has a new schedule, and `usw`–`fra` is no longer cut. |
| `SpaceReclamationIT` | Sums the bytes of running nodes. The earlier version was never committed. | Sound: every running node must report |
| `AdminIT`, revocation | Waits, still partitioned, if the command reports an unreachable shard | Matches the documented promise, but no longer requires enforcement on return |
| `PowerLossTest`, `StorageNodeTest`, `DrainTest` | Add reused files and cases | As strict |

## After the check

The first fix left up to 6 s, because it waited for the index to count as unreachable and looked
only when a hedge was due. A stalled chunk now fails once the index has been silent for 4.2 s, checked
every 500 ms. With three of five home nodes of a local cluster paused, the longest wait for the 503
was 6.6 s before either fix, and 2.9 and 2.7 s with this one at a limit of 4.5 s. The check on
separate machines has not been repeated since.

`RandomFaults` has its original workload again, in which any link may be cut. Seed 1 then cuts only
`usw`–`fra`; `IndexFaultsIT` and `CopyHomeIT` cut the home links.
