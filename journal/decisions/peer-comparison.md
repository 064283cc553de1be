# CPU per upload against MinIO, SeaweedFS and 0.1.0

**All four targets are missed,** and at 100 KB and 750 KB the build `b62ed13` cost more than release 0.1.0.

## Method

Six virtual machines of 8 cores each ran all stores and the load, one after the other and in different orders: three
machines the two small sizes, and three the large ones. The hosts withheld 0.3 to 0.7 cores. Each figure is one
machine's. Where there are fewer than three, the time limit ended the series, or the store failed that rate.

```sh
COMPILE_DURATION=35s WARM_UP=2s DURATION=8s benchmarks/upload-cost.sh "750KB 120" "5MB 25 sin" "750KB 250"
WARM_UP=1s DURATION=5s benchmarks/peer.sh minio --size 750KB --rate 120 --read-fraction 0 --timeout 5s
```

Homeward has 13 JVMs in two regions, with TLS and the copy home. MinIO 2025-01-20 and SeaweedFS 4.18 have six
processes in one region, without TLS. The runs are short, so the JVMs were still compiling, and the CPU time
includes the idle seconds around each load. A recoding at home that 0.1.0 finishes after a load is not counted.

## Results

Milliseconds of CPU per upload. The second row of a size has the highest rate tried that the store carried
without failures, which is only a lower bound of its best rate.

| Size, uploads/s | `b62ed13` | 0.1.0 | SeaweedFS | MinIO | Best peer ÷ Homeward | Target |
|---|---|---|---|---|---|---|
| 20 KB, 500 | 8.0, 10.4 | 7.6, 11.2 | 6.8, 7.0, 7.4 | 9.2 | 0.8 | 10 |
| 20 KB | 3,000/s: 2.2, 2.4 | 2.1, 2.2 | 1,200/s: 4.2, 4.3 | 500/s: 9.2 | 1.8 | 10 |
| 100 KB, 400 | 10.2, 11.9 | 8.7, 8.9 | 8.3, 9.1, 10.0 | 10.7, 12.8 | 0.8 | 5 |
| 100 KB | 1,200/s: 5.6, 5.8 | 4.7, 5.1 | 750/s: 6.3, 6.4 | 400/s: 10.7, 12.8 | 1.1 | 5 |
| 750 KB, 120 | 32, 38, 39 | 25, 31 | 26, 28, 32 | 21, 21, 30 | 0.6 | 2 |
| 750 KB | 250/s: 25, 30, 37 | 20, 22 | 220/s: 23, 25, 26 | 120/s: 21, 21, 30 | 0.7 | 2 |
| 5 MB at home, 25 | 90, 108, 109 | 82, 112 | 140, 146, 151 | 42, 50, 53 | 0.5 | 1 |
| 5 MB at home | 55/s: 56, 69 | not run | 45/s: 123, 130 | 100/s: 38, 42 | 0.6 | 1 |

A 5 MB upload across 180 ms took 204 and 206 ms at the median, and 388 and 390 ms with `ship_home_first`.

## Why

The cost follows time more than uploads. At 20 KB, six times the rate takes only 1.5 times the CPU, and at 5 MB,
2.2 times the rate takes 1.3 times. Thirteen JVMs fill 8 cores before their batches grow.

Milliseconds per upload by thread, for 750 KB at 200/s on 14 cores of a loaded machine, one run each:

| Threads | 0.1.0 | `b62ed13` |
|---|---|---|
| Event loops, and the `storage`, `bulk`, `copy`, `shard` and `consensus` threads that took over their work | 16.2 | 17.0 |
| QUIC | | 3.3 |
| Pacer, nearby | within the loops | 0.9 |
| Disk threads | 2.1 | 3.4 |
| Raft log | 1.6 | 1.7 |
| JIT compilers | 4.4 | 5.4 |
| Total, with the rest | 25.7 | 33.1 |

So the gains of [large-uploads.md](large-uploads.md) are smaller than what QUIC, more threads and the journal added.

## The journal's limit

`b62ed13` journaled every upload of up to 1 MiB. At 750 KB and 250/s, the mean wait in the journal's queue was 2, 54 and
2,894 ms, and the median upload took 213, 263 and 2,095 ms, against 190 and 192 ms in 0.1.0. The journal has one write in
flight and doubles the bytes written, so `411f621` limited its appends to 256 KiB.

That was timed alternately at the same load, on 14 cores of a loaded machine, 14 s after a cold start:

| Limit | Nearby disk threads, ms per upload | Total | PUT p50, ms |
|---|---|---|---|
| 1 MiB | 2.3, 2.0, 2.2 | 38.5, 33.8, 35.1 | 232, 202, 202 |
| 256 KiB | 1.7, 1.7, 1.5 | 40.9, 33.6, 33.6 | 387, 200, 551 |

The limit saves half a millisecond, which does not show in the total. Its medians were worse in two of three
pairs; other work shared the disk, so they neither confirm nor refute the fix. It was reverted for lack of a gain: with a
disk per node, the queue's mean was 0.0 ms in a burst of 23 Gbps, and 2.5 ms at 60,000 uploads/s. The regression against 0.1.0 remains open.
