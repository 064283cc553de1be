# Streaming open extents home

## The problem

An extent was copied only after its seal, 30 s after its first write. Under steady uploads at half
the link's rate the link idled for 29 s, then ran full, and the p99 from an upload's answer to `HOME`
was 45 to 47 s. Extents must not get smaller: each is a row, about ten index entries, and a file on
each of its nodes for as long as its objects live.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Seal after 5 s | Six times as many extents. |
| Seal at staggered times | Removes the waves, but an upload still waits up to 30 s. |
| Seal early, and merge at home | Every byte is coded and written twice, and the forwarding rows stay. |
| Copy early, but publish only at the seal | Fills the link, but a lost region still costs 30 s of uploads. |
| **Stream into the final replicas, and publish the prefix** | |

The gateway reports the acknowledged length, so workers need not poll across the link. The prefix
outlives its lease, because an object that was `HOME` must not become `PENDING` again. That made loss
a matter of ranges: when a region is removed, the prefix becomes the placement.

## Results

In virtual time (`SteadyUploadSimulationTest`, with the reports dropped or not), the p99 until `HOME`
fell from 30.5 to 3.0 s, the longest idle time of the link from 30.6 to 1.6 s, and the mean extent
stayed at 2.5 MB.

`PROFILE=dev WARM_UP=5s benchmarks/copy-home.sh 50 200Mbps 45`, three runs of each build, side by side
on a shared 32-core machine at a load of about 65:

| | Before | Streamed |
|---|---|---|
| Until `HOME`, p50 | 23.8, 22.8, 21.4 s | 1.8, 1.7, 1.8 s |
| Until `HOME`, worst of about 96 | 46.8, 46.4, 45.1 s | 3.9, 4.4, 4.5 s |
| Mean extent | 29.2, 31.4, 24.3 MB | 21.3, 42.9, 35.0 MB |
| Crossings per byte | 1.000 | 1.000 to 1.004 |
| PUT p99 over the round trip | 93, 46, 56 ms | 127, 36, 51 ms |

The copies reached the upload rate within 3 to 4 s. These runs precede the fix of the padding below. The
machine's load decides the PUT latency, and probably the mean extent too, through hedged appends. CPU
per upload was not measured without the probes.

## What failed

- **Padding.** The cell size must be chosen before the length is known. An extent that ended after a
  few seconds stored 1.47 bytes per byte at 6+2, and `StorageFaultIT` noticed. Now the stream gives up
  at the seal if it would pad more than 2.5%, and an ordinary copy reads its prefix at home.
- **The journal.** Small appends of a stream went through the uploads' journal. They now go straight
  to their files, like other copies.
- **`HOME` no longer implies a seal.** `GatewayFailureIT` had used it as proof of a recovery.

## A coded backlog after two nearby losses

`LOST_NODES=2 UPLOAD_MBPS=400 DEV_OPTIONS="--nodes-per-region 8 --home-nodes 5" PROFILE=dev
benchmarks/drain.sh 10MB 600MB 180ms 200Mbps`, on the same machine:

| | Crossings per byte |
|---|---|
| Reconstruction at home | 1.31, 1.66, 1.51 |
| Reconstruction by a nearby node | 1.17 (one run) |
| Also: a repair waits for a copy that ends within 20 s | 1.03 (one run) |
| Also: unless that copy has stalled for 4 s | 1.07, 1.05, 1.06 |
| **Instead of waiting, the repair runs beside the copy** | 1.009, 1.005, 1.006 |

In virtual time, without a repair nearby, it is exactly 1 (`DrainTest`). The first guess, that
reconstruction was the whole cause, was wrong: repairs interrupted running copies, which then started
again. Waiting for a stalled copy kept a last copy unrepaired, which `RepairTest` refuses.

Keeping the prefix of an interrupted copy was not built: it loses the bytes in flight, and a copy that
omits released ranges has no prefix. Instead the copy's lease moves to a second field of the row, and the
repair takes the first. The displaced lease counts the repairs' swaps, so its own swap still compares
epochs. No repair waits, and the estimate of a copy's remaining time is gone.

The earlier rows are slightly too low: the script left out what the killed nodes had sent.
