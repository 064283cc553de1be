# The CPU of large downloads, and of an idle cluster

The figures are from 13 nodes on 12 cores of a busy machine, once each, without the JIT compilers' threads.
Wake-ups are reliable there. CPU times are about half again those of a quiet machine, and other changes
landed between the runs.

## Large downloads

**Problem.** A download at home took 3.8 core-seconds per GB, and the target is 1. We expected copies to
dominate. But an object of 5 MB in 16 KiB cells took 64 calls: four for each chunk of 512 KiB, and for each
128 KiB of its first MiB.

100 downloads/s of 32 equally popular objects of 5 MB, per download:

| Build | Wake-ups of event loops; of disk threads | Their CPU, ms |
|---|---|---|
| Before | 91; 62 | 20.0; 6.2 |
| Chunks of up to 2 MiB, which take 20 calls, and no copy to interleave cells | 51; 27 | 17.8; 4.5 |
| Also encryption, and a cache that copies every repeated miss | 50; 20 | 19.2; 3.3 |
| The cache copies one large miss in fourteen | 33; 20 | 14.5; 3.3 |

The third run had a load average of 220, and the last includes about six wake-ups of the scrubber.

Without the cache, the TLS hop from the storage node costs 1.5 ns per byte, the disk thread 0.4, the viewer's
socket 0.3 and decryption 0.25. **So the target is missed for bytes that are not in the gateway's memory.**
Only the last two remain for those that are. The cache holds 64 MiB of large chunks at the default heap, which
is two fifths of this benchmark's objects. With least-recently-used admission, its copies took 0.7 ms per
download and kept the collector busy.

The cache is on the heap because the shares of direct memory are all assigned, and decryption copies the
bytes anyway. Index nodes use it for the bytes that travel with a lookup's reply. That gain was not measured.

Not built: payloads as lists of TLS buffers, which would move the cache misses of `FrameDecoder`'s copy into
BoringSSL's; and a scattering read that separates block headers from payload, which could save 0.06 ns per byte.

## An idle cluster

**Problem.** It took 0.58 cores and 5,500 wake-ups a second here, and the target is 0.25 cores.

| Cause | Per second | Change |
|---|---|---|
| Every thread's router polls every leader | About 200 polls | A process shares the answers: 24 polls, and 4,680 wake-ups in all |
| Periodic timers, each at its own phase | 790 timers | They align to multiples of their periods |
| An index request probes the delay of all its node's loops | 157 probes | One probe for 16 requests while no loop is delayed. With the timers: 3,980 wake-ups and 0.39 cores |
| Raft's heartbeats, and the barriers of session renewals | 281 calls, about 0.11 cores | None |
| ZGC's director, at a fixed 100 Hz in each JVM | 1,310 wake-ups, 0.04 cores | None is possible |

We had guessed that the polls were 40% of the wake-ups; they were 15%. The pacer, the probes of disks and the
inventory were no cause: the first stops after 30 s without bytes, and the others take under 0.02 cores. But
the inventory scanned all of a node's replicas every 2 s for damaged ones, which now have their own map.
