# Why shards are hashed

## Problem

The whole request peak, 60,000 uploads/s, may arrive under one time-ordered prefix. With key ranges
every such write goes to the last range, however often it splits.

## Options

Measurements taken before the design, SOFAJRaft on five JVMs at 60,000 records/s, commit p50 / p99:

| Groups that take the writes | Latency |
|---|---|
| one, as with ranges under a hot prefix | 10 / 22 ms |
| four | 4 / 14 ms |
| sixteen | 12 / 49 ms |

The whole budget above the round trip is 25 ms, and the nearby sync needs part of it. One group
uses nearly all of it, and has no way to grow. Hashing `(bucket, key)` spreads any key pattern, and
needs no splitting. More groups on the same nodes mean smaller batches, so the default is small.

## Cost

Every listing visits every shard. The merge runs inside the home region, so it still costs one
cross-region round trip, and each shard is asked for little more than its share of the page. That
is also why the shard count is limited to 64.
