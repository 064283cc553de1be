# Where the time goes at full size

## Questions that one machine cannot answer

One machine's disk ends at 450 MB/s and its cores at about 10,000 uploads/s, a sixth of the target.

1. At 60,000 uploads/s and 25 Gbps into a 10 Gbps link, does the cost per upload stay flat, does the tail hold, and where
   does the time go? The machines are those of [0.2.0's second series](full-size-runs.md#second-series), whose disks just hold the run.
2. Do 15 index nodes with 12 shards carry 300,000 commits/s, and refuse the excess without an election?

## Method

91 shared virtual machines: 5 index nodes, 48 nearby nodes and 16 load generators of 8 cores, and 22 home storage nodes of 4. The
link is emulated, with 180 ms and 10 Gbps. All traffic passes user-space tunnels on the machines' own cores. Production's defaults,
real disks, one run. `sample_machine.py` reads each machine's kernel counters, threads and metrics every second, and sends 50 UDP echoes.

```sh
X="--read-region usw --threads 4"
WARM_UP_SECONDS=15 bundle/machines.sh run "$LINE_INDEX" /var/tmp results "10000 30 --size 1KB $X" \
  "60000 30 --size 1KB --read-fraction 0.01 $X" "20000 24 $X" "60000 90 --read-fraction 0.01 $X" "0 175"
```

## First table: `b5cb36d5`

The job is the burst of 90 s, at 60,000 uploads/s and 25 Gbps, and its copy home. "+N" is ms over 180. Shares are of the nearby machines' cores.

| Phase | Took | Limit, and how it is counted | Half; 90%; last machine | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| **Whole job** | **241 s** | **203 s:** the 254 GB that were accepted, at 10 Gbps | | | |
| Uploads | 90 s offered. **11.5% were refused,** and 615 failed otherwise. | 90 s, none refused | The gateways' last commit: 101; 101; 113 s | Node 19% (7% in the kernel), tunnels and other processes 20%, stolen 19%, idle 43%. Disks 64% busy at 200 MB/s; 1.8 Gbps in and 1.4 out. | A fault of the machines: from 70 s on, a third of the disks stalled for seconds. |
| One upload in it | Typical +194. The slowest 1% were refused. | +10 on idle machines: three echoes of 2.4 to 3.1 ms, two syncs of 0.7, and the link's 1.6. **+49 with the echoes measured under this load,** whose p99 sum to +1,006. | p99 of the nearby write by gateway: 2.0; 3.3; 4.4 s | Waiting, p50 and p99: the nearby write 81 and 2,248 ms, of which a disk's sync is 1.7 and 868; the link +16 and +250; the index 10 and 67 | The machines' network: a bare nearby echo took 21 ms, and 496 at the p99. All gateways suffered, since each writes to eight peers. |
| One upload of 1 KB, at 60,000/s | Typical +36; slowest 1% +251; none failed | +17 with that phase's echoes, whose p99 sum to +199 | p99 of the nearby write: 37; 137; 480 ms | Node 10%, other 12%, stolen 22%, idle 56%. Waiting: the nearby write 8 and 93 ms; the link +6 and +73; the index 10 and 45 | Slower machines. The last three lost 3.4 to 5.1 of their 8 cores to their hosts. A gateway's p99 correlates with its steal at 0.74. |
| Drain after the burst | 151 s | 132 s: 166 GB at 10 Gbps | Senders 148; 149; 150 s. Receivers 150; 150; 151 s. | Node 3%, other 7%, stolen 11%, idle 79%. They wait for the link, which was 94% full from the 20th second. | No tail: all ended within 3 s. The first 20 s carried 48%, while the stalled disks recovered. |

The echo sums are the client's hop, the replicas' hop, the index's hop and the link's excess. Percentiles do not add, so the sum of p99s is only a scale.

The nodes took 93 cores for 53,000 uploads/s: 71 nearby, 13 in the index and 8 in the home's storage. The nearby event loops took 46, with a flat
profile: system calls 26%, MD5 10%, TLS about 13%. Their disk threads took 15, two thirds of it in the kernel, and a quarter in syncs of growing files' inodes.

**Release 0.3.0, next on the same machines,** refused 3.2%, had a p50 of +146, and took 95 cores for 58,000/s. It wrote twice the bytes to disk. Its disks
did not stall as long, but it came second and may have found their blocks allocated, so this does not rank the releases. With 1 KB it had +29 and +324, on 65 cores against 59.

## What the first table led to

The machines were mostly waiting, for a network and disks that their hosts share, and the job as a whole was within a fifth of its limit. So we pushed
further, to the second question, and found [the index's collapse](index-overload.md). The link's [controller](link-rate-controller.md) and admission changed too.

## Second table: `2eec2da6`

The same commands on another set of machines, whose hosts stole a fifth less and whose disks did not stall. **Most of the difference from the first table
is probably the machines';** nothing on the upload's own path became cheaper.

| Phase | Took | Limit | Half; 90%; last machine | Until the 90% | Why the last were last |
|---|---|---|---|---|---|
| **Whole job** | **234 s** | **219 s:** 274 GB at 10 Gbps | | | |
| Uploads | 90 s offered. **2.8% were refused,** and 4 failed otherwise. | 90 s, none refused | The gateways' last commit: 91; 91; 91 s | Node 18% (7% in the kernel), other 21%, stolen 15%, idle 47%. Disks 51% busy at 214 MB/s; 1.8 Gbps in and 1.4 out. | Slower machines. Four gateways, which lost 2.2 to 3.9 of 8 cores to their hosts, made 65% of the refusals. |
| One upload in it | Typical +67. The slowest 1% were refused. | +10 on idle machines; **+26 with this load's echoes,** whose p99 sum to +611 | p99 of the nearby write: 147; 927; 1,662 ms | Waiting, p50 and p99: the nearby write 18 and 481 ms, of which a disk's sync is 0.9 and 12; the link +12 and +266; the index 10 and 121 | The same. A gateway's p99 correlates with its steal at 0.85, and the last three had echoes of 350 to 500 ms. |
| One upload of 1 KB, at 60,000/s | Typical +24; slowest 1% +83; none failed | +11 with that phase's echoes, whose p99 sum to +92 | p99 of the nearby write: 14; 42; 79 ms | Node 9%, other 12%, stolen 11%, idle 68%. Waiting: the nearby write 5 and 28 ms; the index 9 and 33. | Slower machines; the correlation is 0.81. |
| Drain after the burst | 144 s | 138 s: 172 GB | Senders 142; 143; 144 s. Receivers 143; 144; 144 s. | Node 3%, other 6%, stolen 7%, idle 84%. They wait for the link, which carried 95.6% as payload, and 95.3% during the burst. | No tail |

The nodes took 89 cores for 58,300 uploads/s, or 1.53 ms each: 67 nearby, 13 in the index and 9 in the home's storage. One machine takes 1.3 to 1.4 ms for
20 KB at a sixth of the rate, so **the cost per upload is about flat with the size, and the target of 50 cores is missed.** With 1 KB they took 51 cores.
At 20,000/s and 8.3 Gbps no upload failed, with +19 and +106. Reads of new uploads beside the burst had a first byte of +53 and +971, and none failed or was wrong.

### Faults in the burst

A second cluster on those machines ran two phases of 30 s at 60,000/s and 25 Gbps.

| Fault | Result |
|---|---|
| A nearby node is killed | The 19,097 failures were connection errors, as many as that gateway's share of the remaining 15 s. Nothing was refused. The p50 was +55. |
| Then an index leader is killed | No 503 other than 5,672 `SlowDown`, which began 9 s later on one gateway with 3.5 stolen cores. The median generator's longest upload in those two seconds took 974 ms, less than in the two before. |

## What stands in the way

The whole job is at 1.07 times its limit, and a typical upload at 2.2 to 2.6 times what the loaded machines allow.

| Obstacle | Measurement | What could remove it |
|---|---|---|
| **Clients stay on a slow gateway.** Replicas avoid a slow node, but its own clients cannot. | Correlations of 0.74 to 0.85 with steal, except when the disks stalled | A load balancer that follows latency. The generator spreads its load evenly, so this was not tried. |
| **Three copies cross the machines' network.** | About 85 Gbps arrive at the nearby nodes for 24 uploaded. A bare echo's p99 grows from 22 to 217 ms between 1 KB and the burst. | Coding batches of small uploads would halve the replicas' bytes; it is a redesign. About a third of the appends have no replica on their own gateway, which by arithmetic is a tenth of the traffic. |
| **CPU has no peak to remove.** | The nearby loops take 42 cores, and no function has over 10% of them. Their disk threads take 15. | [A log that holds the bytes](one-write-per-byte.md) would save the inodes' syncs, about 4 cores. Fewer and busier gateways would [batch more](run-to-completion.md). Neither was tried at this size. |
| **The index waits for its batches.** | 9 ms at the median, against 3.3 for an echo and a sync | A shorter `consensus.batch_interval`, for more CPU |
