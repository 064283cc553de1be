# Large uploads and the copy home: CPU and latency

**Problem.** In a burst of the daily size mix, small uploads had a p99 of +189 ms, and large ones +553 ms
from their last byte. We blamed event loops that were busy with megabyte frames, and a shared disk. Both
guesses were wrong on the test machines, and the latency targets are still **missed** there.
[peer-comparison.md](peer-comparison.md) has the CPU totals.

## Where the CPU goes

async-profiler on five of eight nearby machines of 6 cores, at 3.7 Gbps of the daily mix and 1 Gbps of
copies home, with the pool, the watermark and the `bulk` thread:

| Cause | Share |
|---|---|
| Waiting and waking: `epoll`, `eventfd`, `futex` | 18% |
| MD5, which the ETag requires | 10% |
| File system calls, led by context switches and exits to the hypervisor | 10% |
| JIT compilers | 9% |
| TLS | 7% |
| Kernel TCP | 6% |
| All copies of our own, CRC32C and Reed-Solomon | 6% |
| QUIC, the index client and pacing | 11% |
| The rest: code that runs once per message | 23% |

So removing every copy and checksum would gain 6%, and none was removed. An append costs about ten context
switches at any length: two on the connection's thread, two on the `storage` thread, four or five for
the synced write, and one for the response. The kernel of these machines has no TLS offload.

## Direct writes from huge pages

Four threads in C append 208 MB/s with `O_DIRECT | O_DSYNC`, beside a journal that overwrites 64 KiB
every 1.5 ms. One quiet 8-core machine, 2.5 s per run, times in µs:

| Appends of 1 MiB | CPU | Latency | Journal p99 |
|---|---|---|---|
| None | | | 403 |
| From ordinary pages, two runs | 219, 254 | 1,108, 1,266 | 1,376, 1,425 |
| **From a huge page**, two runs | 147, 166 | 688, 784 | 789, 1,165 |
| That, after `fallocate` | 171 | 815 | 903 |
| That, in the idle I/O priority class | 162 | 998 | 1,408 |
| That, one write at a time | 165 | 841 | 959 |
| That, one write of 256 KiB at a time | 368 | 1,555 | 500 |
| Appends of 256 KiB from a huge page | 138 | 452 | 869 |

Bulk writes add about half a millisecond to the journal's p99, so no I/O scheduling was built. The last row
shows that a write costs the same at a quarter of the size.

`PayloadAllocator` now pools all buffers of 16 KiB to 2 MiB in huge pages. It also ends the churn of Netty's
allocator: page faults took 9.1% of the home nodes' CPU under 5 MB uploads, and 0.8% in a later run on another
machine.

## Each change

Eight nearby machines, 560 uploads/s of the daily mix cut at 100 MB (2.3 to 2.7 Gbps). One cluster switched
between the variants every 16 s, three times round. The first round was still compiling. Latencies are in ms
over the round trip.

| Variant | Nearby cores | Of those: `bulk`; `disk-write` | Up to 1 MB, p99 | Larger, from the last byte: p50; p99 |
|---|---|---|---|---|
| Chunks of 1 MiB | 6.2, 5.2, 5.0 | 0.85; 0.63 | 86, 50, 48 | 58, 51, 49; 214, 178, 249 |
| **Chunks of up to 2 MiB, halved towards the end** | 5.6, 4.9, 4.7 | 0.77; 0.47 | 64, 55, 52 | 60, 53, 50; 181, 180, 160 |
| 1 MiB, without the receive watermark | 6.1, 4.9, 5.0 | 0.90; 0.61 | 100, 39, 72 | 66, 45, 47; 250, 141, 130 |
| 1 MiB, BBR instead of Reno for the appends | 5.6, 4.9, 4.6 | 0.80; 0.60 | 59, 43, 49 | 56, 44, 48; 160, 175, 245 |

The second and third rows drew 5% and 4% fewer bytes than the first. In the fourth, the unrelated QUIC thread
also used 9% less, so the machines were faster then, and Reno stays.

- **Larger chunks** save a fifth of the disk threads' time per byte, about 3% of the total. Dividing an upload
  evenly into them seemed to add 13 ms to the median from the last byte (one run each), because the last chunk was long.
- **`SO_RCVLOWAT`** wakes a loop once per part of a large frame or body. Per upload of 750 KB, the wake-ups of
  the thread that copies home fell from 11.3 to 5.6, and those of the nearby loops from 26.2 to 21.7. Above,
  it saves a tenth of the `bulk` thread per byte, which does not show in the total. Those machines have packets
  of 60,000 bytes; ordinary packets were not measured.
- **The `bulk` thread, and large uploads off the first loop,** are for isolation, and showed no gain at
  3.5 Gbps. With the pool and the watermark, the small uploads' p99 went from +76 to +80 ms, on 7.5 and 7.8
  cores for 3.5 and 3.7 Gbps. The loops' own p99 wait was at most 3 ms both ways. Serving those connections on the
  `storage` thread saved nothing per byte.
- **Coding at home.** A large upload in the home region was written three times, read, and written under the
  code: 4.5 bytes to disk per byte. It is now coded 4+2 at once, for 1.5. A region with a wider code still
  rewrites it, and any extent with padding is compacted once, days later. The gain was not timed by itself.
- **Larger reads for the copy home, and all parities in one pass** were not timed by themselves. A drain of 4.7 Gbps
  without uploads takes 3.2 cores on 24 senders and 3.2 on 11 receivers, including their idle cost.

## Why the latency targets are missed

| Wait in the burst | p99 |
|---|---|
| Gateway's event loop | at most 3 to 5 ms |
| Journal sync; Raft log sync beside the copy home | at most 5 to 10 ms; 5 to 7 ms |
| UDP echo between the nearby machines | 10 to 35 ms |

The rest is between the client and the gateway. The load generators' sockets had round trips of 8 to 11 ms at
the median, resent 0.9 to 2.9% of their bytes, and hit retransmission timeouts of 200 ms. A sampled busy one delivered
560 Mbps, with 3.2 MB still unsent. The gateway's receive window limited them for only 6 to 12% of their busy
time. "The last byte" is when the client's kernel accepts it, so that buffer alone adds about 50 ms.

| Attempt, one run each | From the last byte, p50 / p99 |
|---|---|
| Unchanged | +66 / +263 |
| Receive buffers of 1 MiB | +66 / +198 |
| Receive buffers of 256 KiB, a window of 2 MiB and later hedges | +90 / +316 |
| On other machines: unchanged; clients with Reno; also with 128 KiB unsent at most | +77 / +308; +80 / +344; +64 / +350 |

Without other load, a 5 MB upload took 276 ms at the median between such machines. With the clients' unsent
bytes bounded it took 279 ms, of which 55 passed before its last byte had left.
