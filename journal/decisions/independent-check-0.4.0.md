# An independent check of 0.4.0

The tester is a model that wrote none of the server's code. It read the code behind each promise, and aimed cases at it with boto3 and
`bench record`, on local clusters of 10 to 15 processes. They shared five cores of a busy machine, so no time here is a measurement.
Each case ran once, on the commit of its time, unless noted.

## Finds

| Find | Evidence | Outcome |
|---|---|---|
| A failover during `reattach --backfill` dropped the rest of the backfill, and `status` was clean | 808 of 9,000 events were missing; none without the failover | Fixed, and the case passes |
| A detached target looked attached after a failover | By reading | Fixed |
| An upload that a failover had ended, and whose abort said `NoSuchUpload`, returned at a failback within 30 s, and completed | Two runs; not without the failover | Fixed, and the case passes |
| `recover` restored a deleted key without an event, so its last event was a removal | 4 of 75 cases | Fixed |
| `check` called the documented `NoSuchUpload` of an upload that spans a failover a wrong answer | One in 2,708 operations | Fixed. The first fix excused that answer whenever a GetBucketLocation failed, and was tightened. |
| With both of a node's forwarders paused, it got 503 for about 5 s | Three requests | Fixed: none of 100 failed |
| The console's time to drain omitted the bytes of a detour through a region that is no home | By reading | Fixed |
| A completion that is repeated after a failover gets `NoSuchUpload`, although it succeeded | Two failovers | Documented as a limit |
| A forced failover does not end while the map's leader is in the primary, and only the standby is cut off from it | Not done after 80 s; no stale read | [Fixed](standby-failover.md#a-forced-failover). That leader could not inspect the standby, and reopened the primary. |
| A leader that becomes slow within 8 s of succeeding a slow one keeps leading, by design for 5 minutes | Seen for 100 s | [Intended](slow-nodes.md) |
| `status` called the only loaded gateway slow: 25 ms against 4 ms | Once | The ratio was raised from 5 to 8; not tried again |

## What held

| Area | Case | Result |
|---|---|---|
| Chunk cache | Repeated reads, ranges and copies of 7 sizes in two regions, with and without SSE-C, across overwrites and deletes; 100 s of reads after 95% of their neighbours were deleted | Right bytes; a missing or wrong key was refused |
| Empty ranges | Six writers put, list and delete keys among 6,000 tombstones, with and without versions | No key, prefix or version was hidden in 907 rounds |
| Kafka | Four codecs, SCRAM, three partitions, a wrong password that is then replaced, a killed broker and leader | All 600 events in each of six topics |
| Planned failover | Versions, tags, checksums, parts, SSE-C, a policy, CORS, rules, a scoped key and listing tokens, across a failover, a failback and a move | Unchanged |
| | Events queued in both homes across those three; a download of 150 s across a move | All arrived, in sequencer order; it finished |
| | Failovers under a checked load with events, and versions or expiry, each with a killed or paused coordinator, leader of either home or of the map, a partition, or a second command | 0 violations in 24 failovers and 3,737 operations |
| | Plaintext of 0.3.0 and an upload that spans the upgrade, with a master key, through four failovers with awaited bytes, copies and two moves | Right bytes; `fsck --verify` was clean |
| Forced failover | There and back, after an outage of the standby that exceeded the change log; run with both designs of the lease | The former primary's last answer preceded the new one's first by 16 s or more. All 547 promised writes were right once it had returned. |
| | `recover` of 5 former by 5 later actions, in unversioned, versioned and suspended buckets | No later write or marker was undone, and no destroyed version returned |
| Resume | All disks of the primary, or of the standby, restored from copies; then a move | The standby froze, or was seeded again; right keys and bytes |
| Standby's repair | All its replica files deleted and its nodes restarted; then a move | It copied them again; right bytes in two runs |
| Detours | Cut, flapping and one-way links, killed forwarders and leader, a restart and a removed node during a cut | 0 violations in 5,321 operations of two runs. A backlog drained under both one-way cuts. |
| Pushed reads | Cold distant reads of 49 KiB to 6 MiB, with a killed pusher, a paused cache or home node, and a one-way partition | All 1,008 were right |
| Reused files | SIGKILL of all nodes while short replicas held files of 120 MB under their open names | All 93 objects; `fsck --verify` was clean |
| Journals | SIGKILL of the nearby region, or of all nodes, under 64 writers, once with full disks | All 3,717 acknowledged objects of two runs, before and after the queue was bounded; `fsck --verify` was clean |
| Slow leaders | A leader stopped for 300 ms of every 600; a restart beside four such nodes | It handed over in 5 s; no failure or violation in 2,598 operations |
| Throttled repair | A second loss during it, under reads, and two more after it, of ten nodes | All 160 objects |

## Changed tests

The tester read every change of an existing test that removed a line, except in benchmarks and the simulation's shared fixtures. None became weaker. Four tests of page lookups
during a download were deleted with that behaviour. `FilePoolTest` follows the pool's age limit from 20 to 30 s. `EncryptionSimulationTest` was wrong: it demanded
that every upload completes, with an expiry of 60 s and clocks minutes apart. It now has the default expiry, and the same faults. Two other corrections are
sound: the burst's model now refuses an append to a deleted replica, as `ReplicaStore` does, and the simulated operator no longer repeats
the addition of a standby that a failover has promoted.

## Wrong guesses

- 468 events seemed lost after failovers. `bench receive-events` had ended after its default of 90 s.
- `erase` seemed certain to miss the uploads of a former primary. It ends them in both homes.

## Not tried

Power loss, since SIGKILL keeps the page cache. The throttle of copies home was only read. A forwarder's refusal of a foreign certificate,
`links.overflow`, homes with different shard counts, and skewed clocks during a failover.
