# Runs on separate machines

Virtual machines on shared hosts, joined by user-space tunnels that use about as much CPU as the
JVMs. The hosts took 0.1 cores from a typical machine, and up to 1.8. Round trip 181 ms, real disks,
G1 with a 3 GB heap, CUBIC as the default congestion control. Single runs. Latencies are the excess
over the round trip for PUTs up to 1 MB.

## 13 nodes of 4 cores, 3,200 uploads/s into 530 Mbps

| Change | p50 | p99 |
|---|---|---|
| First run, BBR on every connection | 37 ms | 381 ms |
| CUBIC nearby | 34 ms | 468 ms |
| Per-node pacing, data on tmpfs | 28 ms | 344 ms |
| Per-node pacing, on disk | 25 ms | 355 ms |
| Fast growth put off, hosts busier | 35 ms | 424 ms |

The tail of the first four was commits dropped in the link (link-pacer.md). The last change removed
that, and the tail was then the nearby write of two gateways. The guess that disks caused the slow
nearby writes was wrong: on tmpfs they were slower. No small run predicted the target of 25 ms.

## 196 nodes, 25 Gbps into 10 Gbps

10 index nodes of 8 cores with 10 shards, 36 home and 150 nearby nodes of 4 cores, 48 load
generators, per-node pacing.

**60,000 uploads/s at once on cold JVMs collapsed**: 15,700/s succeeded and 74% failed. Every index
node ran all its shards and all Raft messages on one event loop, and used 1.8 of 8 cores. Leaders
changed repeatedly, about once per group during the minute, and each late commit was sent again. Extent registration
goes through the same shards, so nearby writes stalled too. No answer was wrong.

**30,000 uploads/s of 104 KB**, with the shards spread over all event loops and 17 s each of warm-up
at 9,600/s and at the full rate, for 35 s: 29,889/s, 24.9 Gbps, p50 41 ms, p99 230 ms, no wrong
answer. The drain carried 7.8 Gbps, within a minute of its start. 0.47% of uploads failed. Only one
gateway had waits that long: its host took 1.5 of its 4 cores, it hedged nearly every write, and its
buffers filled. Index nodes used 1.5 cores, nearby nodes 0.7 and home nodes 0.5: 4.7 ms per upload.

The two runs differ in rate, warm-up and code, so the gain of spreading the shards is not known.
60,000/s has not been repeated since.
