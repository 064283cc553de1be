# Round trips of the other operations

## Problem

Deletes, copies and multipart uploads had never been timed. `benchmarks/operations.sh` now times them through
boto3. These are the medians, in ms until the response, of three alternating runs on 8-core machines at a round
trip of 180 ms:

```sh
PROFILE=dev REPEAT_COUNT=5 SIZE_MB=1000 KEY_COUNT=25000 PART_COUNT=1000 benchmarks/operations.sh listings multipart writes large
```

| Operation | `0b684a1` | `52a5e93` | Change |
|---|---|---|---|
| Completion of 2 parts | 378, 373, 376 | 199, 208, 202 | One gateway per upload knows the parts' extents, and inspects them. |
| Completion of 119 parts | 396, 376, 376 | 255, 208, 210 | The same |
| Copy of 20 KB at home | 565, 558, 559 | 393, 376, 385 | The source comes with its lookup. |
| Copy of 750 KB at home | 637, 630, 574 | 451, 388, 456 | The same |
| Copy of 1 GB at home | 9,134, 9,137, 9,711 | 8,200, 4,267, 6,048 | A window of 96 MiB, not 24. The relay bounds its own memory. |
| Batch delete of 1,000 | 240, 238, 285 | 232, 217, 204 | About 10 index writes, not 1,000 |
| UploadPartCopy of 1 GB, ten parts of 8 MiB at a time | 8,613, 8,273, 9,763 | 8,511, 7,872, 8,829 | None: three round trips per part |

The cold clusters stored only 6,000 to 12,000 of the keys. One more run, of `9767b24` with the default sizes,
found one round trip for everything else:

| Operation | Over the round trip |
|---|---|
| Delete; of 2 GB | +4; +7 |
| Create; abort; abort of 10,000 parts | +14; +30; +57 |
| ListParts, 1,000 of 10,000 | +24 |
| Completion of 10,000 parts that are too small, since valid ones take 50 GB | +107 |
| Delimiter listing of a tree 64 levels deep; of 1,000 common prefixes | +6; +15 |
| Listing right after 90,000 deletes | +16 |
| Range of 1,000 bytes at home | +7 |
| GET of 20 KB or 200 KB, nearby or at home; from a third region, over both round trips | +5 to +8; +10 and +30 |

## Options not taken

- **The parts' extents in each gateway's memory.** A client's parts pass many loops and gateways. In the ETag they
  would break clients that compare it with the MD5.
- **Forwarding a whole copy to a home gateway** would take one round trip. But a paused gateway could then commit
  after the client has been told of a failure (I3).
- **Up to 1 MiB with every lookup** would bring the last byte of a 1 MB range in one round trip instead of two
  (about 400 ms). It would delay the first byte, and pass most viewers' bytes through the index nodes.

## 20,000 slow connections

`slow-connections.sh` on two gateways of 1 GiB, one run each on a loaded machine. All 20,000 slow uploads were
stored and read back, and other uploads had a p50 of +12 and a p99 of +184 to +312. Of 20,000 slow downloads of
a 50 MB video, 57% got a 503, and 49% at `0b684a1`. No byte was wrong. The likely cause is the gateway's limit on
buffered bytes, since only a viewer that stalls returns its chunk; this was not investigated.
