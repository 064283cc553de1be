# A lookup fetches

## Problem

A distant GET above 256 KiB took two round trips: the lookup, and the regional cache's read of the rest. Any GET of bytes in a
third region took one round trip to home and one to that region.

## Options

| Option | Result |
|---|---|
| Attach up to 4 MiB to the lookup's reply | Not built. The first byte would wait for the last, the index's loops would carry the bytes, a popular object would cross the link three times, and a third region would gain nothing. |
| The holder offers the bytes, and the cache accepts | Not built: that is the second round trip. |
| **The index asks a holder to push them to the cache node, and the reply names the push** | Below. The cache stays the only path of such bytes, so later viewers share them. |

`distant-read.sh` on five cores of a busy machine, development profile, 1 Gbps and 180 ms, one run each. The last byte of eleven
uncached GETs at home, in ms:

| Size | Before: median; range | Pushed |
|---|---|---|
| 300 KB | 391; 387 to 399 | 211; 205 to 218 |
| 1 MB | 416; 399 to 430 | 234; 221 to 257 |
| 4 MB | 516; 476 to 529 | 308; 288 to 379 |

A third region is measured only in `CachePushSimulationTest`. Real TCP's slow start was not measured; the link simulator hides it.

## Details

- **The reader's request usually reaches the cache before the bytes.** It carries the push, and the cache delays it. Creating
  entries for it instead would need pushed chunks to match the reader's. It waits until its pusher has delivered nothing for 1 s, or
  4 s in all, and then fetches. So a lost push costs a second, and a link that stalls for longer carries the bytes twice.
- **The index cannot know what a cache holds.** A Bloom filter per index node records the blocks of 256 KiB of each version that a
  region has looked up, for 10 to 20 minutes. Only mostly new ranges are pushed. A new leader may push cached bytes once more.
- **Simultaneous viewers** get the running push in their replies, or the second would fetch the same bytes. The first build marked
  only reads that lay wholly within a push, and the third viewer, which gets no bytes with its reply, fetched 512 KiB again.
- **Pushes bypass the readers' fair queues and cannot be cancelled.** They are paced as reads. An index node has 8 MiB of them
  running per region, and adapts that window like a stream's. A gateway declines them for 5 s after a slow transfer.
- **A revalidation declines them,** since a 304 is likely. HEAD and copies never ask.
- **Trust.** Any storage node may fill another region's cache, if it knows the extent's nonce. That grants nothing new: any member
  could already ask a cache to load an extent from a placement that names itself. Pushes hold stored bytes, and no secret.
