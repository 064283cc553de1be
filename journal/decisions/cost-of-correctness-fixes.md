# What bug fixes cost in speed

The fixes of 0.3.0 were measured together, not one by one. Release 0.2.0 and a later commit ran alternately, three
times each, on a virtual machine with 32 cores that ran nothing else. Each cell lists the runs in order.

## Up to b195550: disks, histories, S3 answers and client memory

`benchmarks/upload-cost.sh "4KB 200" "52KB 3000"` with 14 s per load, and `benchmarks/distant-read.sh 400`.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| 200 uploads/s of 4 KB: p99 over the round trip, ms | 11.5, 11.1, 9.7 | 10.1, 11.2, 11.2 |
| The same: server CPU per upload, ms | 15.3, 13.9, 12.4 | 13.0, 14.1, 15.1 |
| 3,000 uploads/s of 52 KB: p99 over the round trip, ms | 559, 208, 142 | 94, 144, 216 |
| The same: server CPU per upload, ms | 3.84, 3.43, 3.17 | 3.92, 3.73, 3.91 |
| Third remote GET of 400 MB, Mbps | 684, 770, 771 | 784, 808, 780 |

We expected light loads to suffer, because each journal write now changes threads. They did not. The CPU
at 3,000 uploads/s rose by 14% in the median, although the ranges overlap.

## Up to 066ac5a: also interim repair, probing, and the queues before the links

`benchmarks/main-job.sh` for 20 s, at 1,000 uploads/s and 1.4 times the link's rate, and the same read.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| Upload p99 over the round trip, ms | 284, 183, 79 | 199, 109, 37 |
| Server CPU per upload, ms | 12.4, 12.0, 11.5 | 12.6, 12.6, 11.9 |
| Third remote GET of 400 MB, Mbps | timed out with the whole run, 754, 755 | 747, 746, 772 |

The host was busy, and less so with each run, so these latencies compare nothing. No upload failed in either table.

## Up to 8932a11: also lineage, and the drain after healing

`benchmarks/operations.sh writes` with five repetitions, the clip reads of `benchmarks/distant-read.sh`, and a backlog
of 3 GB on a link that returns from 20 Mbps to 1 Gbps.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| CopyObject of 20 MB nearby, p50, ms | 511, 485, 483 | 503, 509, 495 |
| The same at home | 678, 645, 664 | 675, 665, 672 |
| First remote read of 20 MB, s | 0.80, 0.81, 0.77 | 0.79, 0.83, 0.90 |
| Drain after a ramp of 3 s, % of the link | 54, 65, 53 | 86, 66, 84 |

The host withheld much CPU time from the first run of each, and from the second with the fixes.

## Up to a93b561: also longer deadlines, and commits that wait for a repair

`benchmarks/upload-cost.sh "4KB 200" "52KB 3000"` with 14 s per load.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| 200 uploads/s of 4 KB: p99 over the round trip, ms | 13.8, 14.2, 16.6 | 12.3, 12.1, 10.1 |
| The same: server CPU per upload, ms | 16.3, 14.5, 16.6 | 16.2, 16.2, 14.3 |
| 3,000 uploads/s of 52 KB: p99 over the round trip, ms | 232, 304, 303 | 293, 275, 125 |
| The same: server CPU per upload, ms | 4.09, 3.93, 3.89 | 4.37, 4.21, 3.42 |

The CPU at 3,000 uploads/s rose by 7% in the median, and the ranges overlap.

`benchmarks/operations.sh writes` with five repetitions and `benchmarks/distant-read.sh 400`, at ac1be0f.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| CopyObject of 20 MB nearby, p50, ms | 494, 496, 496 | 496, 499, 538 |
| The same at home | 666, 665, 673 | 665, 655, 680 |
| First remote read of 20 MB, s | 0.79, 0.78, 0.75 | 0.78, 0.79, 0.81 |
| Third remote GET of 400 MB, Mbps | 798, 791, 775 | 733, 757, 775 |

The host withheld CPU time from the last run with the fixes.

## Up to e43fe0e: also a `stat` per write of the Raft log, and inherited dates

`benchmarks/upload-cost.sh "4KB 200" "52KB 3000"` with 14 s per load, at 484ca4b.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| 200 uploads/s of 4 KB: p99 over the round trip, ms | 10.0, 11.0, 9.3 | 10.3, 10.2, 10.0 |
| The same: server CPU per upload, ms | 12.1, 13.6, 12.2 | 13.8, 13.6, 13.6 |
| 3,000 uploads/s of 52 KB: refused with `SlowDown` | 17%, 0, 0 | 18%, 15%, 18% |
| The same: server CPU per upload, ms | 3.56, 3.08, 3.10 | 3.85, 3.38, 3.61 |

The second load exceeded what this machine sustained: writes waited up to seconds for the storage journal with either build. The fixes
were refused more often, and the cause of that difference was not found. In a separate run with the second load alone,
26f42e2 refused 0, 11% and 0, and e43fe0e 0, 2% and 14%, at 3.61, 3.44 and 3.24 ms of CPU against 3.44, 3.33 and 3.30 ms.

`benchmarks/distant-read.sh 400` and a first remote read, at 26f42e2.

| Figure | 0.2.0 | With the fixes |
|---|---|---|
| First remote read of 20 MB, s | 0.78, 0.80, 0.77 | 0.79, 0.79, 0.77 |
| First remote GET of 400 MB, first byte, ms | 379, 376, 361 | 614, 609, 412 |
| Third remote GET of 400 MB, Mbps | 784, 786, 757 | 802, 752, 785 |

## Not measured

Copies after ac1be0f, and reads after 26f42e2. Any load near the full size of [performance](../../docs/performance.md).

## The first fixes after 0.4.0

`benchmarks/upload-cost.sh "20KB 3000"` on tmpfs, for 15 s after 40 s of warm-up, alternating on a quiet machine.

| Figure | 0.4.0 | `bb22ff74` |
|---|---|---|
| p99 over the round trip, ms | 28.3, 15.3, 18.1 | 15.3, 14.4, 15.3 |
| Server CPU per upload, ms | 2.35, 2.16, 2.17 | 2.16, 2.27, 2.32 |
