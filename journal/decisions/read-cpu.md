# The CPU of listings and reads, again

Profiles are from async-profiler on all 13 nodes of `read-cost.sh`, on 12 cores of a busy machine. Parts that did not change
drifted by up to a fifth between runs, so only wake-ups and large differences count. **All four CPU targets remain missed.**

## Where a listing's 14 ms went

We had looked for hidden overhead in the listing's own path. At 200 pages/s, of 15.5 ms:

| Part | ms |
|---|---|
| The idle cluster, at 0.78 cores here, divided by the rate | about 3.9 |
| JIT compilers, after 25 s of warm-up | 2.5 |
| Scans, half of that in RocksDB and JNI | 1.9 |
| XML | 1.6 |
| Merge | 1.2 |
| The rest: four read barriers that nothing shares, six calls, decoding, the client's socket | about 4.4 |

`read-cost.sh` now prints the idle cluster's CPU time too.

## Changes

| Change | Own gain |
|---|---|
| XML: joined tags, dates without a formatter, a presized builder. `StringBuilder.append(text, start, end)` copies by the character, which an earlier attempt had missed. | 1.6 to 0.7 ms per page |
| A scan copies each key and info once, and the merge asks for three standard deviations of spare rows instead of 4.6 | 7% fewer rows. Scan and merge took 2.9 and then 2.2 ms, half of which may be drift. |
| An index node remembers the locations of home extents for 1 s | A row and its parsing took 17 µs per GET, besides two hand-overs. With the next change, a GET allocates 46 KB instead of 55. |
| The chunk cache admits a chunk only if it is read more often than the one it would evict | In a model of one gateway with Zipf keys: of 200 large objects, 51% hit instead of 34%. Small objects hit as before, with half the copies. Real runs did not separate this from the drift. |
| Lookups within home have their own connections, which the leaders' loop serves | Wake-ups per GET 5.4 to 3.6, and per HEAD 4.3 to 2.7, at 5,000/s |
| Idle loops are probed at most every 10 ms | Not isolated |

The connections were measured by moving all `CONTROL` connections to that loop. That is not kept, since a hung disk would then
silence the node's probes and heartbeats. They have a cost: one loop now parses a node's lookups from home too, as it does the others.

## Together

A quiet 32-core machine, 10,000/s over 100,000 keys at home, three alternating runs of 7 s after 28 s of warm-up. "After" also has
other changes of the same days.

| | CPU, ms | Switches | p50; p99, ms |
|---|---|---|---|
| GET of 20 KB, before | 0.71, 0.69, 0.68 | 4.0 to 4.3 | 3.5 to 3.6; 9.3, 7.9, 8.7 |
| After | 0.58, 0.57, 0.60 | 3.4 to 3.5 | 3.5 to 3.7; 7.4, 11.6, 10.3 |
| HEAD, before | 0.47, 0.42, 0.43 | 2.5 to 3.1 | 2.6 to 3.3; 15.5, 5.1, 5.8 |
| After | 0.37, 0.39, 0.37 | 2.2 | 2.8 to 2.9; 6.8, 7.1, 6.9 |

The first run had up to a core stolen. Otherwise the p99 rose by 1 to 2 ms, probably because of the shared loop; that was not isolated.

On the busy machine, once each, in ms with and without the compilers:

| | Before | After |
|---|---|---|
| A listing of 1,000 keys, 500/s | 10.8; 10.0 | 8.5; 7.8 |
| GET of 5 MB, 200 objects, 200/s | 25.7; 23.2 | 20.1; 18.0 |
| The same from the gateway's memory, 300/s, whose code did not change | 12.4; 10.0 | 10.0; 8.2 |

## What remains

- **Small reads** have a flat profile. Sockets, TLS and wake-ups on three hops take about half, and the read barrier a fifth of a HEAD.
- **A large GET** that misses pays the TLS hop from the storage nodes. With the hit rate of that run, the loops' sending and receiving took
  about 6 ms, the disk threads 2.4, decryption 1.7 and the viewer's socket 1.3. The last two alone are 60% of the target.
- **Not built:** blocks that reach the gateway unchanged, since removing their headers takes 0.14 ms per 5 MB; decryption in place, since
  a local cache node shares its buffers; decryption in pieces that stay in the second-level cache, for an estimated 0.5 ms, since a
  stalled viewer's piece would hold a whole chunk outside the budgets; packed scan results, a second format for an estimated 0.6 ms per page.
