# Admission control without knowing the drain rate

**Problem.** A burst of 2.5 times the link fills the nearby disks. Uploads must first be slowed toward the drain rate and then refused. SDKs retry for seconds only, so a delay serves them better than a refusal. No gateway knows the drain rate, and hundreds of them share it.

| Option | Verdict |
|---|---|
| Measure the drain and hand out tokens | Not built: it needs a coordinator, and a stale rate after a link change either overfills the disks or wastes them. |
| Slow down linearly from the soft watermark | Not built: with terabytes of disk it would refuse uploads for a long time while there is still room. |
| Admit the remaining space divided by 10 s | Chosen. The level settles where that rate equals the drain's, using only the fill ratio that every append returns. |

## The one-hour burst

`DRAIN_MBPS=200 benchmarks/burst.sh` at commit a95da65, one run, on a loaded machine with the data on tmpfs. It is the customer's burst at 1:1000: 25 Mbps of 750 KB clips and two thumbnails per second into a 10 Mbps link, with five nearby disks of 4.5 GB.

| Minutes | Backlog at the end | Accepted | Clips refused | Clip p50 | Thumbnails refused | Thumbnail p50 |
|---|---|---|---|---|---|---|
| 0–45 | 5,237 MB | 24–26 Mbps | 0 of 11,161 | 198–200 ms | 0 of 5,409 | 195–196 ms |
| 45–50 | 5,358 MB | 13.4 Mbps | 560 of 1,231 | 2,966 ms | 0 of 626 | 194 ms |
| 50–55 | 5,403 MB | 10.9 Mbps | 706 of 1,249 | refused | 0 of 642 | 194 ms |
| 55–60 | 5,386 MB | 8.8 Mbps | 851 of 1,293 | refused | 0 of 595 | 194 ms |

"Refused" counts every failed upload. No read of the 5% sample was wrong. The link was then raised to 200 Mbps to save time, and the backlog drained in 227 s, which is 95% of that rate. `fsck` found nothing missing, under-replicated or leaked.

The accepted rate settles at the link's, and thumbnails never notice. The soft watermark of 0.70 turned out to matter little: with a horizon of 10 s, clips were not delayed at the median until the backlog was within 3% of its final size. The region absorbs as much as it can, but clients get little warning; the readiness endpoint and the console's time until full have to give it.
