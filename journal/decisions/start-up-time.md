# Starting fifteen JVMs on two cores

## Problem

`homeward dev` must accept uploads within 30 s on two cores. The first complete build took 20 s on
eight cores. Start-up is CPU-bound, so two cores allow 60 CPU seconds, under 4 per process. Every
integration test class pays the same cost.

## Method

`taskset` to two cores, `bin/homeward dev --detach` on an empty directory, wall time until it returns,
and the CPU time of all its processes from `/proc`. These are single runs on a shared machine with a
load average of 20 to 60 on 32 cores, so differences under 10% are noise.

| Configuration | Wall (s) | CPU (s) |
|---|---|---|
| AOT cache with `--add-modules jdk.incubator.vector`, C1 only | 34.8 | 65 |
| AOT cache with linked classes, C1 only | 26.0, 27.0, 27.1 | 46, 49, 50 |
| The same with `-XX:-AOTReplayTraining` | 26.7 | 49 |
| The same with both compilers | 46.8 | 89 |
| C1 only, no Bouncy Castle in nodes, Netty's JFR events off | 23.5 | 42 |
| The same with `-XX:CompileThresholdScaling=8` | 19.2 | 34 |
| Scaling 5, and no key stretching (chosen; load average 58) | 22.2 | 39 |
| Both compilers, scaling 10 (load average 63) | 34.0 | 63 |

## What we chose

- **An AOT cache from a training run.** The build's last step runs a ten-node cluster inside one JVM
  under `-XX:AOTCacheOutput`. That adds about 20 s to a build. If it fails, the build only warns.
- **No incubating module on the command line.** With it the JVM reports "archivedBootLayer not
  available" and caches no linked classes. The Reed-Solomon kernel adds the Vector API at run time
  instead, through an internal JDK call, and uses its table if that fails. Real nodes have no cache
  and keep the supported flag.
- **Only C1 below six cores, and late.** With both compilers, compilation took 32 of the 66 CPU seconds
  that threads accounted for. The price is slower steady-state code, without intrinsics for MD5 and
  SHA-256. Two cores could not afford the better code anyway: at 60 uploads/s right after the start,
  both compilers gave 247 failures in 921 uploads, and C1 gave none.
- **Keys parsed by the JDK.** Given PEM text, Netty finds Bouncy Castle, which only the generator
  needs, and loads its whole provider. Its jar is signed, so none of those classes can be cached:
  they were most of the 968 classes that a node loaded from outside the cache.
- **No key stretching in memory.** Netty passes the key through a PKCS #12 store with an empty
  password. PBKDF2 on it was a quarter of the main thread's profile samples.
- **RocksDB's library extracted once,** at build time.

## What remains

The JDK builds its P-256 multiplication table for the first certificate check, which is a fifth of
the event loop's samples. Turning off the replay of the training run's compilations made no
measurable difference with C1 alone; it stays off because C2 would compile everything that was hot
in the training run.

With the final options, two runs took 24.4 and 24.0 s (load averages 52 and 86). Twenty seconds later
the idle cluster used 0.69 and 0.64 cores, or about 4% of a core per process. Three quarters of that
is the event loops, which we did not profile further. A nearby node wakes 34
times a second, and an index node with five groups 249 times.
