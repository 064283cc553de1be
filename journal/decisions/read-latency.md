# Read latency

## Problem

Beside 30,000 uploads/s on 48 gateways, HEAD had a p99 of +49 ms over the round trip, and a GET's first
byte +118. The machines and builds below are those of [listing-capacity.md](listing-capacity.md).

## Inside the regions

| Cause | Change | Gain |
|---|---|---|
| The extent's location was a second linearizable read, at another leader | It comes from the local replica. A location is only a hint, and the version is still read linearizably. | GET p50 minus HEAD p50, three alternating runs: 8.7, 9.7, 6.5 ms before; 1.3, 1.8, 1.4 after. At p99: 32, 21, 10 before; 4, 6, 3 after. |
| 192 loops times 48 storage nodes are 9,216 connections, each opened by its first read. That run had about 900 reads. | Connections open in the background | Not isolated, since small clusters are warm at once. On 24 gateways at 60,000 uploads/s, with both changes: HEAD +40, GET +52. |

HEAD itself is +6 to +12 at p50: a hop to the gateway and the leader's confirmation, at 2 ms per hop. Its
p99 was +29 to +50 while the two echoes' p99s summed to 34 to 38 ms, and +13 (GET +18) at 200 uploads/s with
a sum of 11. So the target is met only on quiet hosts. Leader leases would save about 3 ms, and were rejected
because they trust clocks.

## TCP on a lightly used long link

`ss -ti` showed each listing connection limited by the receive window for exactly one round trip, and paced
at 38 Mbps. Plain sockets on a packet-level link (180 ms, MTU 1,500, one response every 1.2 s) separate the
options, in ms over the round trip:

| Sender | 50 KB: first; later | 200 KB: first; later |
|---|---|---|
| Reno, which restarts slow start after each pause | 379; 374 | 647; 546 |
| Reno after 1 MB of padding | 5; 375 | 209; 547 |
| BBR | 361; 90 | 714; 96 |
| BBR after 256 KB | 26; 26 | 104; 96 |
| **BBR after 1 MB** | 6; 6 | 25; 25 |

BBR paces by the most that it has delivered in a round trip. Neither the link simulator nor virtual machines
with an MTU of 60,000 show much of this.

A pool now primes one extra connection after its third medium response. Priming the only connection would
block responses behind the padding, and priming all at the start would send 2 GB at full size. With
`packet-link.sh` and 20 full pages/s on a shared machine, three alternating runs:

| | p50 | p99 |
|---|---|---|
| Before | +96, +79, +79 | +138, +139, +1,308 |
| Primed | +21, +47, +20 | +39, a third refused, +31 |

In the two worst runs the machine stalled the link emulator for over 100 ms. A pool's first three
responses remain slow.

Raising `SO_RCVLOWAT` for a moment before `connect` enlarges the first receive window, and unlike `SO_RCVBUF`
keeps autotuning. It gains nothing by itself at MTU 1,500, where the congestion window is smaller. Together
with attaching 48 instead of 256 KiB of a long object, the first byte from home had a p99 of +63, +68 and
+187 on small, against +197, +204 and +201.

## One large GET

`distant-read.sh` (1 GB, 1 Gbps) on 8-core machines, development profile, three alternating runs, in Mbps:

| Window | Second and third GET | A cluster's first GET |
|---|---|---|
| Grows from 8 MiB | 775, 789; 520, 761; 770, 778 | 646, 690, 667 |
| **40 MiB once 6 MiB were consumed within 600 ms** | 803, 825; 769, 818; 824, 805 | 601, 645, 570 |

The first GET misses the target, and its runs were slower with the change, although it delivers under 1 MB
in its first second and so never gets the larger window. It needs 3 to 4 s to reach the link's rate, because the
link pacer starts at 50 Mbps. A window of 40 MiB from the start did not help (481 against 597 Mbps for
600 MB, one run): all chunks share the low rate, so the player got almost nothing for 3.5 s. Open connections
did not help either (479 to 684, against 579 to 698).

## Popular objects

Each event loop kept its own first 256 KiB, so 192 loops would move 50 MB for a 20 MB clip. The index now
counts requests per region, attaches the bytes twice, and the second gateway loads the regional cache.
Attaching them once would cost the second viewer a round trip. Letting gateways write into the cache would
need a call that trusts their bytes. Twenty reads of 20 MB through five gateways move 20 MB instead of 21.
