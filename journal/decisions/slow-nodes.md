# A slow leader hands over

## Problem

A leader that was paused for 300 ms of every 600 never missed its election timeout, and kept the p99 of uploads at +290 ms.
A disk that added 1.8 s to each sync was never reported. Any remedy must stay quiet when the whole cluster is busy, and the
leader is the busiest node by design, since [leaders are gathered](gathered-leaders.md).

## Options

| Option | Verdict |
|---|---|
| A shorter election timeout | Not built. Every pause of a busy machine would cause an election. |
| Followers time the gaps between heartbeats | Not built. It sees no disk and no node that does not lead, and a stalled follower blames its leader. |
| A leader compares its commit latency with a limit | Not built. It cannot tell whether another node would do better. |
| **Every node measures itself, and compares with its region** | Chosen. Heartbeats carry three numbers more. |

The process's delay is the lateness of a 100 ms timer, which does not depend on the node's work. The disks' delays come from
the histograms that the syncs already record, less the stalls of the process.

## What failed

| Attempt | Result | Change |
|---|---|---|
| A node's lowest delay of three windows against its peers' highest of three | With all nodes stalling, the leader twice as long, it was marked after 202 s | The peers' highest of six windows |
| The successor balances at once | With stalls of 450 ms it gave a shard back: the slow node's last heartbeat showed four shards and no slowness | A new leader waits 3 s |
| A marked node hands over at once | On real processes, one that had recovered won an election and gave a shard to the dead leader, which stopped it for 500 ms | Only while it is slow, and not in its first round |
| Five times the peers' delay | On a busy machine, an independent tester saw the only gateway with load marked, at 25 against 4 ms | Eight times. Real stalls measured 35 to 65 against 0 to 2 ms. |

A slowness that the load causes would follow the leadership around. A successor that becomes slow within 8 s, while another
index node is still marked, therefore keeps leading for 5 minutes. A plain hold-down for all marked nodes was rejected on paper: it would
also keep a second node that really fails.

Gathered shards now move to one successor, also before a restart. They used to scatter, and were then gathered again one by one.

## Result

`benchmarks/faults.sh stall:leader`, 4,000 uploads/s of 1 KB on 12 cores and tmpfs, one run: the leader handed over after 2.2 s, and no upload failed. The longest
wait of each second was 538, 509, 541, 1,132, 202 and 197 ms. The fourth is the successor's [cold start](failover.md#the-waits-after-an-election). Three earlier runs handed over after 2.8 to 3.6 s.

## Not covered

A node of whose threads only `index` or `consensus` is slow, a slow network interface, and slow reads. A disk without syncs has no samples.

## At 6,000 uploads/s

One run was normal only after 6 s. The slowness was detected at the end of a window, but the balancer acted in its next round, up to 1 s later, and the successor then started cold. Now the detection triggers the transfer.
With that and the [changes to failover](failover.md#where-the-wait-goes), one run had its successor after 2.2 s, and the longest wait of each second was 536, 522, 546 and then 209 ms: normal after 3 s, against the target of 5.
