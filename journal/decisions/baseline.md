# The baseline

The baseline is commit `b857c87593d5d2fe852d54675c8e8f50d5ae6f4f`, which passes `.ci/run`. It is not an
untuned first version: it already has the pacer, hedging, batching and the JIT settings, whose own gains
are in the other journal entries.

## Figures

One otherwise idle virtual machine with 32 AMD EPYC cores and one disk. Three runs, alternating with
commit `0ab8b3a`, whose figures and command are in [measurements-0.1.0.md](measurements-0.1.0.md#the-main-job).
Latencies are milliseconds over the round trip. No request failed, and no answer was wrong.

| Measure | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| PUT up to 1 MB, p50 | 9.7 | 8.7 | 9.1 |
| PUT up to 1 MB, p99 | 48.0 | 31.3 | 24.9 |
| HEAD, p99 | 9 | 11 | 8 |
| GET first byte from a third region, p99 over both round trips | 58 | 35 | 44 |
| LIST of 1,000 keys, slowest | 94 | 37 | 30 |
| CPU per upload, ms | 6.4 | 5.8 | 6.0 |
| Time that the virtual CPUs waited for the host, in slots of about 195 s | 42 s | 9 s | 33 s |

## Comparison

The later commit's median p99 is 21.2 ms against 31.3 ms, which is below the baseline's range. That is
weak evidence of a gain: the p99 tends to follow the host's wait time, and one of the later commit's
three runs took 1,255 ms on a starved host. The median latency did not change, and its CPU per upload is
no lower. Between the two commits, shards were spread over all event loops, hedges were capped, and the
pacer got a faster restart.
