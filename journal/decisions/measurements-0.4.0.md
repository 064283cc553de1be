# Measurements of 0.4.0

Four series, each on a fresh virtual machine with 32 AMD EPYC cores, with the data on tmpfs and `PERF=false`. Compare within a series.
Cells list the runs in order. CPU is in ms per request. Latencies are in ms, and include the round trip of 180 ms for Homeward's
distant uploads. Steal is in cores. No answer was wrong, and no request failed unless stated.

## The peers, alternating with `a08b6daa`

Homeward had 35 s of small uploads, and then 6 s of warm-up and 10 s per load; reads had 9 s and 6 s. The peers had 1 s and 6 s.
The peers are conda-forge's builds. Syncs are free for all, which this series cannot separate from the rest. Reads cover 30,000 keys or 200 large objects.

| Load | Store | CPU | p50 | p99 | Steal |
|---|---|---|---|---|---|
| 20 KB, 3,000/s | Homeward | 2.11, 2.29, 2.40 | 187, 188, 188 | 194, 197, 199 | 0, 0, 0 |
| | SeaweedFS | 4.63, 4.76, 4.73 | 11, 10, 24 | 24, 24, 103 | 0.8, 0.1, 4.6 |
| | MinIO | 7.00, 6.45, 6.52 | 5, 6, 5 | 20, 70, 16 | 0.4, 1.8, 1.0 |
| 20 KB, 10,000/s | Homeward | 1.58, 1.57, 1.39 | 191, 192, 192 | 270, 239, 304 | 0, 1.1, 0.9 |
| 7,000/s | SeaweedFS: 61, 58 and 52% failed | 4.33, 4.22, 3.91 | | | 0.4, 0, 0 |
| 5,000/s | MinIO: 97% failed, and twice no result | 27.9 | | | 0.6 |
| 750 KB, 250/s | Homeward | 27.0, 22.8, 25.8 | 193, 192, 193 | 213, 202, 203 | 0 |
| | SeaweedFS | 23.3, 23.2, 23.1 | 20, 19, 21 | 30, 28, 34 | 0 |
| | MinIO | 24.0, 18.7, 18.5 | 11, 8, 8 | 22, 16, 15 | 0 |
| 5 MB at home, 60/s | Homeward | 74.8, 66.9, 70.9 | 36, 33, 35 | 51, 52, 50 | 0 |
| | SeaweedFS | 108, 111, 114 | 76, 76, 82 | 106, 101, 110 | 0 |
| | MinIO | 73.1, 44.1, 39.6 | 29, 21, 18 | 48, 28, 25 | 0 |
| GET of 20 KB, 10,000/s | Homeward | 0.54, 0.57, 0.68 | 3.2, 3.4, 4.1 | 7.1, 7.2, 9.5 | 0 |
| | SeaweedFS | 1.32, 1.30, 1.33 | 4.3, 2.3, 2.4 | 18, 8.5, 8.3 | 2.5, 0, 0.5 |
| 5,000/s | MinIO | 4.83, 4.54, 4.67 | 5.3, 18, 7.0 | 17, 354, 21 | 0.1, 2.6, 1.0 |
| HEAD, 10,000/s | Homeward | 0.36, 0.38, 0.42 | 2.8, 2.9, 3.3 | 5.2, 5.3, 6.7 | 0 |
| | SeaweedFS | 0.53, 0.50, 0.48 | 2277, 1785, 2851 | 4338, 3838, 4735 | 0 |
| GET of 5 MB, 100/s | Homeward | 23.7, 22.0, 24.9 | 14, 13, 15 | 27, 23, 28 | 0 |
| | SeaweedFS | 11.5, 11.2, 11.3 | 8, 7, 9 | 15, 12, 14 | 0 |
| | MinIO | 23.6, 28.6, 22.3 | 10, 12, 10 | 18, 22, 17 | 0, 0.5, 0 |
| Listing, 200/s | Homeward | 14.9, 17.0, 20.3 | 8, 8, 11 | 15, 17, 21 | 0 |
| | SeaweedFS | 51.5, 30.4, 32.6 | 5853, 22, 22 | 6627, 123, 143 | 0 |
| 10/s | MinIO | 365, 440, 345 | 74, 85, 76 | 111, 133, 133 | 0 |
| Idle, per second | Homeward; SeaweedFS | 725, 697, 812; 17, 30, 20 | | | |

The peers' highest rate ran last, with a timeout of 5 s, and their limits lie somewhere above 3,000/s. The idle cluster alone is 12 ms of a 5 MB upload,
7 ms of a large GET and 4 ms of a listing at these rates. A listing took 8.5 ms [at 500/s](read-cpu.md); here it had 9 s to compile.

## 0.3.0, alternating with `eb89e5c7`

40 s of small uploads, and then 5 s of warm-up and 7 s per load.

| Load | Build | CPU | p50 | p99 | Steal |
|---|---|---|---|---|---|
| 20 KB, 3,000/s | 0.3.0 | 3.57, 2.84, 2.87 | 188, 187, 187 | 201, 191, 193 | 0.1, 0, 0 |
| | `eb89e5c7` | 1.94, 2.08, 2.55 | 187, 187, 191 | 193, 193, 207 | 0, 0, 0.9 |
| 20 KB, 10,000/s | 0.3.0 | 2.11, 1.75, 1.77 | 208, 190, 190 | 295, 273, 218 | 0.8, 0, 0.2 |
| | `eb89e5c7` | 1.23, 1.36, 1.40 | 189, 190, 210 | 254, 251, 269 | 0, 0, 3.1 |
| 750 KB, 250/s | 0.3.0 | 29.7, 25.0, 25.1 | 193, 191, 191 | 207, 200, 200 | 0 |
| | `eb89e5c7` | 20.7, 21.3, 20.7 | 191, 192, 191 | 200, 235, 225 | 0 |

The CPU is lower in every row, by 17 to 27% of the median. The p99 is no better, and at 750 KB it was worse in two runs.

Each pair ended with one more load. Our timeout of 205 s per run was too short, and ended five of the six:

| Load | 0.3.0, without its CPU | `eb89e5c7` |
|---|---|---|
| 5 MB at home, 60/s | p50 30, p99 44 | 64.8 ms; p50 32, p99 51 |
| 1 KB, 30,000/s, one prefix | p50 193, p99 208 | No result |
| The peak mix at 3,000/s, over 1 Gbps | p50 208, p99 245 | No result |

The output does not show whether this build only reached those two loads later, or stalled in them. So `5a35dd51` ran them once on a fifth
machine, over 1 Gbps, after 35 s of small uploads and 10 s of warm-up. Nothing failed or stalled. The drain's share of the link was not measured.

| Load | CPU | p50 | p99 | Steal |
|---|---|---|---|---|
| 1 KB, 30,000/s, with one election of unknown cause | 0.65 | 200 | 475 | 0.2 |
| The peak mix at 3,000/s | 4.68 | 194 | 214 | 0.8 |

## The baseline, alternating with `8c1fae5b`

Only 28 s of small uploads, and then 4 s of warm-up and 7 s per load. The steal was at most 0.13.

| Load | Build | CPU | p50 | p99 |
|---|---|---|---|---|
| 20 KB, 3,000/s | `b857c87` | 2.98, 2.90, 2.98 | 188, 188, 188 | 193, 193, 193 |
| | `8c1fae5b` | 2.71, 2.81, 3.03 | 189, 189, 190 | 201, 203, 232 |
| 750 KB, 250/s | `b857c87` | 30.1, 23.2, 24.0 | 193, 191, 191 | 212, 200, 200 |
| | `8c1fae5b` | 27.5, 25.3, 26.5 | 195, 193, 194 | 240, 226, 256 |

**This build is slower than the baseline here.** We suspected a new regression, but the later `eb89e5c7` took 1.9 to 2.6 ms after 45 s of warm-up.
So a slower warm-up is the likely cause. It was not profiled, and the baseline did not run with the longer warm-up.

## Single runs

| Script | Build | Result |
|---|---|---|
| `detours.sh`, 6,000/s; steal 1.7 | `1d4ede84` | p50, p99 and longest wait: direct 197, 368, 616; cut 384, 944, 1142; on the detour 636, 1014, 1198; cut towards home 375, 1263, 1376 |
| `faults.sh`, 6,000/s; steal 0.7 | `1d4ede84` | Longest wait: kill 561, pause 923, stall 546 and normal after 3 s |
| `overload.sh gateway` | `1d4ede84` | Only `SlowDown`; 500 to 3,000 successes in each second |
| `drain.sh 1500KB 3GB 180ms 1000Mbps` | `1d4ede84` | 97.3% steady, small uploads' p99 281; with a known rate 96.2% and 201 |
| `events.sh 1KB 10000 2` | `1d4ede84` | CPU 1.12 and 1.21 against 0.85 and 1.03; upload p99 259 and 257 against 283 and 212; the events' p99 in each 5 s 21 to 1,693 |
| `events.sh 1KB 10000 1`, with a faster receiver | `8c1fae5b` | CPU 1.08 against 1.06; upload p99 231 against 270; the events' p99 19 to 88 |
| `rolling-restart.sh`, 1,200/s | `8c1fae5b` | p99 195 and longest 290, against 190 and 201 before it |
| `expiry.sh 1000000 1000` | `8c1fae5b` | 10,697 expiries/s; upload p50 189 and p99 203, against 186 and 212 before it |
| `standby.sh 4KB 3000`, seed, on the disk | `8c1fae5b` | 161,936 versions in 12.5 s; upload p99 198 |
| The same, compare | `8c1fae5b` | p99 198, 203, 205 against the control's 195, 198, 206 |

Never measured: the peers on this machine's disk, reads over a million keys, expiry among ten million objects, and overwrites, deletes, multipart uploads and HTTPS against 0.3.0.
