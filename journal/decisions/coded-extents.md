# Coded extents, range maps and the regional cache

## One layout for every case

Coding at home, coding during an upload and compaction each suggest their own file format. Instead
a storage node holds only byte streams, and readers map offsets in two steps: packing, then
striping. The cases differ only in the cell size.

| Option for a compacted extent | Why not |
|---|---|
| Keep logical offsets, and treat dropped bytes as zeros | After random deletes of half the thumbnails, parity is still nearly full: about 1.67 bytes per byte at 6+2. |
| The range map in the extent row | Thousands of ranges in the reply to every lookup. |
| The range map in the node's file header | The node would map offsets for full copies, but readers must do it anyway for coded ones. |
| **Up to 16 ranges in the row, more in a trailer of each replica** | Costs one more read, once per reader, for heavily fragmented extents only. |

The cell size at home is computed from the extent's length, so that stripes come out even. With
fixed 512 KiB cells, a 64 KiB extent would have stored 1.5 MiB. `StorageFaultIT` asserts at most
1.4 bytes of files per object byte on ten nodes. It measured 1.34 for 20 MB of thumbnails and clips, and
1.37 after at least 9 MB more with streamed extents, whose cells are chosen before their length is known.

## The kernel

The code is a few small classes, which did not justify a native library for each platform. Its
parity is checked against digests from ISA-L 2.32.1, and against a bit-by-bit implementation.
`benchmarks/storage.sh coding DIR`, 6+2, data bytes per second on one core of a loaded machine:

| Kernel | GB/s |
|---|---|
| Table lookups, C1 only | 0.3 |
| Vector API, AVX-512, shifting bytes | 2.6 |
| **Vector API, AVX-512, shifting integers and masking** | 4.7 |
| The same with AVX2 | 2.5 |

x86 has no byte shift, and emulating it took nearly half of the time. Only C2 turns the Vector API
into vector instructions, so a JVM limited to C1 uses the tables.

## The cache

Home clients often read an upload at once, but its extent is copied up to 30 s later, or much later
under a backlog. Bytes cross the link once only if the cache spans that time: 37 GB at 10 Gbps for
30 s. So the cache is on disk, in a few append-only files, and not in the JVM.

Sending every copy through the cache would add a hop and a disk write to the whole drain, also when
nobody reads. A cache node therefore answers a copy with "bypass" unless it holds a quarter of the
bytes, or sees that clients read a quarter as much as is copied.

Entries are the exact ranges that were requested. Fixed pages would fetch 512 KiB for a thumbnail,
and could cover bytes that are unwritten or dropped.

## Hedging on a slow link

A hedge after a fixed delay doubles the traffic exactly when the link is slow. Large reads between
regions are hedged only on evidence against the node: it is down, or a call that started later has
been answered. The first version kept that evidence per reader, so answers over a fast link would
have made every call over a slow one look late. It is now kept per region.

That version also hedged any call after 5 s, and failed over after 20 s. On an overloaded machine,
where the pacer had lowered the link's rate and home read every upload, 418 MB of uploads moved
1,338 MB over the link, and 43 of 738 reads failed. Now an unpaced probe tells a stopped node from a
congested link, other hedges have a budget of 5% of calls, and timeouts are long.
