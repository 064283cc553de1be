# The collector and the heap

## Problem

The target is a p99 of 25 ms above the round trip. An upload waits for its gateway, three storage
nodes, the shard leader and its followers. A pause of any of the first five delays it, so each may
spend only about 0.2% of its time in pauses longer than a few milliseconds.

## Options

Ten local nodes on eight cores, 600 uploads/s of 20 KB for 20 s right after the start, with a 1 GiB
heap limit. Pauses are the "at safepoint" times of `-Xlog:safepoint`, over all processes. The machine
was shared and overloaded, which stretches every pause, and each row is one run. Upload latency was
dominated by compilation and by other load, so it does not rank the options.

| Collector | Pauses | Median (ms) | Longest (ms) | Total (ms) | Resident per node |
|---|---|---|---|---|---|
| Serial, heap growing from 128 MiB | 37 | 37 | 142 | 1,732 | 303 MiB |
| Serial, fixed pre-touched heap, 512 MiB young | 4 | 45 | 62 | 191 | 1,256 MiB |
| G1, fixed pre-touched heap, 10 ms pause goal | 25 | 37 | 87 | 1,022 | 1,285 MiB |
| ZGC, fixed pre-touched heap | 95 | 0.04 | 0.1 | 4 | 1,271 MiB |

We expected young collections to be short, because object bytes are off the heap and requests hold
little. They were not, even with G1's pause goal.

## Decision

- **Real nodes use ZGC.** It is the only option whose pauses fit the budget. Its barriers and
  concurrent threads cost CPU, which the test machine was too noisy to measure. The first GiB is touched
  at the start, so that a restarted node does not take page faults during requests. The limit is a
  fixed 4 GiB, not a share of the machine, so that several nodes can share one.
- **The local cluster uses the serial collector** with a fixed heap, half of it young. It needs the
  AOT cache's linked classes and few threads to start on two cores (`start-up-time.md`). The large
  young generation makes pauses rare, as the second row shows. The heap is not pre-touched, because
  fifteen of them would delay the start. To measure latency with ZGC instead, set
  `HOMEWARD_NODE_JAVA_OPTIONS="-XX:-UseSerialGC -XX:+UseZGC"`.
