# The last check of 0.4.0

The tester is a model that wrote none of the server's code. The machine's 32 cores were shared, mostly at a load average of 100 to 300,
so no time here is a measurement. The release's code is that of 65be2f77.

## Method

Sixteen processes in three homes ran with a master key, the access log, `links.overflow` and a lifecycle day of 5 s. Each had its own ext4
file system on a loop device. Four buckets each had a standby and a webhook:

| Bucket | Load | Checked |
|---|---|---|
| Unversioned | 32 clients, half with temporary credentials: conditional writes, copies, parts, batch deletes, ranges, listings | Linearizability, bytes, refusals in a partition, the sessions' policy |
| Versioned, with an expiry of noncurrent versions | The same clients put, tag and read | Linearizability of tags; only noncurrent versions expire, and all do |
| Versioned | `bench record --versions` | `check --events` |
| With an expiry by tag | `bench record --expiry` | `check --events`; no tagged object remains |

Three or four faults overlapped, and every 35 or 45 s the run waited for repair, under load:

- Kills and pauses of a node or a region, kills of all nodes, restarts and wrong clocks.
- Power loss of a node, a region or all nodes: SIGKILL, then a shutdown of the file system that drops its unsynced writes.
- On up to two nodes at once: a wiped disk, an old copy of its files, or an old image of its device.
- Full disks on a node or a region, and a frozen file system.
- Partitions and cut direct links, both ways and one way; loss, blocked UDP and narrow links.
- Planned failovers of the last three buckets, webhook outages, and the revocation of a session's parent key.

Afterwards every key was read from every region and `fsck --verify` ran, both before and after a failover of all buckets. Events were matched with writes,
the 32 clients' responses with access log lines, and the disks were searched for their plaintext. The driver is not in the repository.

**The checkers notice violations.** They reported all 19 that were planted in recorded files, such as a stale read, a write long after its 503, and a missing or
misordered event. They also reported three objects that an unrecorded client deleted from a running cluster.

## Results

Operations include failed requests, and the Python clients' final reads.

| Commit | Load | Faults | Operations | Violations |
|---|---|---|---|---|
| b5cb36d5 | 20 min | 67 | 128,590 | 0 |
| 2f1c81c0 | 20 min | 101 | 136,244 | 0 |
| 65be2f77 | 7 min, aborted by the driver's bug below; only the Python clients' history was checked | 48 | 30,889 | 0 |
| 65be2f77 | 20 min | 131 | 149,869 | 0 |

| Also on 65be2f77 | Result |
|---|---|
| `SimulationTest`, seeds 9000 to 9199, with all faults and with lost commits | 400 of 400 pass, as did seeds 5000 to 5199 on fd619a24 |
| An earlier tester's history recorder, with its defaults | No violation in 10,026 requests and 9 faults |

On 2e151459, eight more seeds each of the standby, version, event and expiry simulations passed.

## Observations

- After a restart, a node replays its log on the shards' event loop, and exchanges no Raft messages while that is blocked for 8 s. Stack samples showed about 5 s of CPU
  and no hot spot. On this machine a restarted home therefore refused requests for up to a minute. Not changed.
- Some 503s came after more than 5 s: up to 7.9 s for objects, and 12 s for DeleteBucket. Whether the load explains that was not examined.
- With a full disk, JRaft logs a `NullPointerException` for the last log id. `RunningTasks` already ends the thread that waits for it, and every replica recovered.

## The scripts of earlier finds

Of 78 reproduction scripts, 67 passed in their last run, nine did not, and two long measurements were not run. They ran on the three commits above, most on 2f1c81c0.
Set-ups were ported for `disk format`, plaintext and a witness in a third region.

| Did not pass | Result | Verdict |
|---|---|---|
| The drain after a link heals | 79% and 78% of 1 Gbps | Open on a busy machine |
| A gateway after a spike | Only `SlowDown`, but recovery took 13 s | Open |
| Listings beside a gateway's pauses | 1,611 of 2,400 got `SlowDown` | Open on a busy machine |
| A leader that is stopped for 300 ms of every 600 | No failure; p99 1.3 s against 0.8 s, and 7.7 s against 0.2 s | Open on a busy machine, whose load rose during the second run |
| Three of five voters down or restarted, in two scripts | `AWAITING_VOTERS` | A documented limit |
| `s5cmd sync --delete` and `mc mirror` in a partition | They take a 503 for an empty listing | The clients' documented fault |
| A migration with rclone | It skips keys | The manual no longer has that recipe |
| Dates after a leader with a fast clock | Its precondition, a date in the future, never arose | Not tested |

Three scripts failed at first, and passed on a later commit and a less busy machine. After deleted write-ahead files, 512 of 2,277 reads got only `SlowDown`.
In the bulk download, 199 of 2,000 failed. The repair of a pending extent took 23 s, against a limit of 20. Two more had failed in their set-up at a load average of 300.

## Wrong guesses

- A node refused to start after a power loss, with an empty `identity.yaml`. The driver had restored its old disk without a sync six minutes earlier, and this machine
  writes dirty pages after ten. The node itself writes that file durably. The run was repeated with a sync and the same seed, and the restore procedure now has one.
- One response had no line in the access log. Its gateway was paused at once, and then killed. The checker now counts that like any line lost in a kill.

## Not tried

Forced failovers, Kafka, SSE-C, HTTPS, flipped bits and the upgrade were not part of these runs. `links.overflow` was on, but whether a backlog took both paths was not measured.
