# What the fixes of 0.3.0 cost in speed

The fixes were measured together, not one by one. Release 0.2.0 and a later commit ran alternately, three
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

## Not measured

The later commits, among them the shared memory limits and the refusal of a saturated gateway; CopyObject; the
drain's rate; and any load near the full size of [performance](../docs/performance.md).
