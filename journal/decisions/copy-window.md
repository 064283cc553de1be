# The window of the copy home

## The problem

At [full size](full-size-runs.md) the drain carried 5.4 of 10 Gbps, although the pacer allowed more. It
was reproduced on 8 home and 12 nearby machines of 4 cores, with a 4 Gbps, 180 ms link and a fixed rate of
3,800 Mbps, under `machines.sh` with `300 8`, `750 25` and `0 11` of `--size daily`. Temporary log lines
showed each worker's window and latency once a second:

- The windows were always full, and the senders' queues mostly empty. So the window was the limit. The
  copy thread used 14% of a core at 470 Mbps.
- A window swung between 2 and 46 MB every few seconds. It grew only while a unit took less than 250 ms
  over the fastest one, and shrank above 500 ms. But a cold connection needs 0.8 to 1.5 s for its first
  reads, for two handshakes and the growth of its receive window, and each new extent has other sources.
  `ss -ti` showed the connections still in BBR's start-up, limited by that window for 6 to 56% of their time.

Reading the code gave two ways in which streams made this worse than in 0.1.0. Neither was measured by
itself. Two idle streams could fill a worker's limit of two tasks and 96 MiB for 30 s. And a copy that
reads a stream's prefix at home takes milliseconds, which then counted as the link's least latency.

## Options

Each figure is the link's rate over the last 20 s of the uploads, in one run. The sizes are heavy-tailed,
so the offered load differs between runs, and the last three rows do not differ significantly.

| Variant | Mbps |
|---|---|
| Before | 2,600, and 3,350 after the uploads |
| **The window grows until 1 s of queueing** | 3,710 |
| Also: 16 tasks, each with a quarter of the window at most | about 3,400 |
| Also: 2 connections per pair of nodes instead of 8 | about 3,650 |

## What was built

- **An absolute target latency**, 1.2 s, without an estimate of the least one. The price is memory: the
  senders hold about a second of the link's bytes.
- **The window decides when to take a task.** That replaces the limits in tasks and bytes. A fast link
  gets five extents per worker, so that every source has a queue; a slow one gets two.
- **A start that ignores cold connections.** Without it, a new worker stayed at 4 MiB for 3 s and filled
  the link after 7 s.
- **A proportional decrease.** In virtual time, a minute after the link fell from 25 to 1 MB/s, the window
  was 33 MB with halving, and is now below 8.
- **No hedge of a read that waits at a running source**, for 5 s. Queues of unequal length looked like slow
  sources: in virtual time that repeated 10% of an extent, and now none.
- **Stripes of streams hold at most 2 MiB.** By arithmetic, a third of all full extents at 10+3 padded too
  much, and were coded a second time at home. Its gain was not measured.

## Results

Six home and eight nearby machines, a 2 Gbps link, and a fixed rate of 1,930 Mbps (96.5%), so that the rate
controller plays no part. A temporary patch held the workers while a backlog formed. Each figure is from one
run, in per cent of the link. The first column has nearby machines of 4 cores, and of the list above lacks
the start, the decrease and the hedge rule; the others have 3 cores. The last has the redesigned pacer.

| | 200 ms | 80 ms | 200 ms, `fd25cd4` |
|---|---|---|---|
| 20 KB objects | 95 | 96 | 91, mixed with the next row |
| 4 GB objects | 96 | 96, mixed with 1 MB objects | |
| First backlog of new processes, until 90% | 7 s | 1 s | 2 s |
| Backlogs of 0.19, 1.9 and 20 GB | | under 2, 9 and 88 s | |
| Home reads every upload, at half the link's rate | 95, with 1.04 crossings per byte | | 92 |
| Uploads above the machines' capacity, CPUs 75% busy | 94 | | **67** |
| Two nearby nodes killed | 85 to 96; no byte synced twice | | |
| A home node paused for 19 s | | | 90, of which about 1.5 GB were never swapped in |
| One home node alone | 1.1 to 1.9 Gbps | | |
| Until `HOME` at half the link's rate, p50 and p99 | 2.2 and 4.8 s | | |

In the run with 67% the windows were full, so the limit was at the senders. With a fixed rate the pacer does
not make up for turns that a busy sender misses. That explanation was not tested, nor was this case run with
the rate controller.

With all defaults, 11 home and 24 nearby machines of 8 cores and a 5 Gbps link, the drain took 95% of the link
under 15,000 uploads/s, 94% under 30,000, and 95% after them.

## What remains

- A failed target discards every partial copy that writes to it, and there are now more of those.
- Without a backlog, 26 to 37% of the tasks in that larger run ended without a swap, as streams do whose
  layout does not suit their final length. Their bytes cross the link once, but are coded twice at home.
