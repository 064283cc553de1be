# CPU per small upload

**Problem.** The target is a tenth of the best peer's CPU at 20 KB, about 0.7 ms. The first whole cluster took 4.1 ms.

All figures here are from ten nodes on eight cores of a machine shared with other clusters and builds (load average 60 to 130 on 32 cores). They rank causes; `docs/performance.md` has the current totals.

## Where it goes

1,500 uploads/s, 40 s after the start, from `/proc/PID/task/*/schedstat` and async-profiler:

| Threads | µs per upload | Wake-ups per upload |
|---|---|---|
| Home event loops | 1,180 | 3.1 |
| Nearby event loops | 1,120 | 3.8 |
| JIT compilers | 1,070 | |
| Raft log writers | 310 | 4.6 |
| Nearby journal | 150 | 2.8 |

We expected hashing, copies or the gateway's futures to stand out. Nothing does. On a nearby node, system calls take 32%, TLS outside them about 13%, MD5 3.5%, and no method of the gateway more than 0.6%. The cost follows the wake-ups, at about 300 µs each, probably because each runs a long path on caches that other JVMs have just used. A higher rate per node therefore lowers the cost per upload, and tuning single methods does not.

## Options tried

The last three ran as two clusters at the same time on the same cores, at 700 uploads/s each, because consecutive runs differed by more than the effects. Each was run once.

| Change | Total µs per upload, before → after | Verdict |
|---|---|---|
| C2 only for digests and coding (consecutive runs) | 3,850 → 4,170 | Rejected: the compilers fall from 1,170 to 180, but everything else rises by half. |
| `MaxInlineLevel=6`, `FreqInlineSize=100`, `InlineSmallCode=1000` | 4,450 → 3,900 | Chosen: the compilers fall from 1,950 to 960, and the median latency from 466 to 320 ms. |
| Transparent huge pages | 4,490 → 4,660 | No gain on that machine. |
| Netty's pooled allocator, without access checks | 4,900 → 5,050 | No gain. |

With less inlining the other threads rose from 2,500 to 2,940 µs, along with half as many wake-ups again, since less work queued. Its effect on a node that has run for hours was not measured. Reed-Solomon coding is no slower with it.

A 5 MB upload from `usw` took 221 ms at the median on a warm cluster, of which the nearby sync after the last byte was 7 ms; it took 270 ms in the cluster's first seconds, and 438 ms with `ship_home_first`.
