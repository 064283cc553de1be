# Coding large uploads nearby

Batches of small uploads have since been coded too: see [nearby-traffic.md](nearby-traffic.md).

**Problem.** Three nearby copies limit the burst that a region can absorb. A 4+2 code survives the same two losses in half the space, but an upload waits for six nodes instead of three, and the gateway has to encode.

Both are built; `gateway.nearby_coding` selects one. Only chunks of at least 256 KiB of uploads above 1 MiB are coded, in 64 KiB stripes. A hedge always uses three copies, so one slow node among six costs no more than one among three.

## Measurements

`benchmarks/nearby-coding.sh`: daily size mix cut at 64 MB, 70 uploads/s into a 100 Mbps link, seven nodes per region (the script now uses eight), on eight cores of a heavily loaded machine (load average 60 to 130 on 32 cores). Two alternating rounds, in the order run:

| Variant | Up to 1 MB, p50 / p99 | Larger, from the last byte | Disk bytes per pending byte | Nearby CPU s/GB |
|---|---|---|---|---|
| three copies | 205 / 333 ms | 234 / 330 ms | 3.29 | 54.6 |
| 4+2 | 207 / 311 ms | 237 / 439 ms | 1.68 | 53.1 |
| three copies | 209 / 555 ms | 238 / 365 ms | 3.13 | 60.3 |
| 4+2 | 210 / 593 ms | 240 / 369 ms | 1.79 | 65.0 |

The space figures do not depend on the load: the code stores 1.8 times as much backlog on the same disks. Values above 3 are the ranges of lost hedges. The median costs 2 to 3 ms. The p99 and CPU figures are within the noise of that machine, and the CPU figures include a cold JIT compiler.

## Decision

The code is the default, with two limits:

- It needs eight live nodes. With seven, two losses leave no room to repair a six-wide extent, and a multipart completion would wait for the link.
- It is not used in the home region. There, relocation turns full copies into a wider code, and would leave a 4+2 extent as it is.

## What went wrong

In a new JVM the Vector API kernel encoded 2 to 3 MiB in its first second, on the event loop. The kernel now uses lookup tables until a background thread has seen the vector code run fast. That change alone raised the first second to 1,160–1,440 MiB; later seconds reach about 3,000 MiB.
