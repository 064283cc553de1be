# Detours

## Problem

With the link between `usw` and `sin` cut, 85% or more of the requests in `usw` failed, although `fra`
reached both. The target: none fails, none waits over 1.2 s, and the p50 then is within 20 ms of the
detour's round trip of 300 ms. A healthy cluster must pay nothing noticeable.

## Carrying the bytes

The options were compared on paper; only the last was built.

| Option | Verdict |
|---|---|
| The forwarder relays calls | It would read them, or each call would need an encryption and a proof of origin of its own. |
| Many sessions in one connection per hop | A new session saves 440 ms, but needs flow control, and one lost packet stalls all. |
| A tunnel per connection: TLS to the forwarder, and inside it TLS to the target | Everything above the socket stays as it is, authorization included. Chosen. |

The second hop has no outer TLS, since the target authenticates the origin and needs nothing from
the forwarder. QUIC is not forwarded: it would need a second relay with its own authentication, for the
case of a cut link and packet loss at once.

A new tunnel answers after 1,040 ms: 140 for TCP, 140 for the outer TLS, 160 for the second hop, 300
for the inner TLS, and 300 for the call. So every connection that is kept open has an idle twin on a
backup path. On a detour the backup is a second forwarder, and five seconds before the return it is the
direct link. One rule then covers a cut link, a lost forwarder and the return.

## Noticing the cut

Probing often enough for 1.2 s would take about ten calls a second per node and region, twice
the heartbeats. Instead ordinary calls are the probes. Only an overdue response starts real ones, on
both paths and to the same two nodes, and only a response on one path with silence on the other causes a
switch. A dead node, a dead transit region and a partition therefore switch nothing.

The budget of the unluckiest request is 180 ms from its start to the cut, about 110 until the silence is
certain, 300 for the probe and 300 for the repetition.

- The first detector started its timeout at the last received byte, which takes 230 ms instead of 110.
  Its longest waits at 100 uploads/s on a loaded machine were 1,085 to 1,591 ms. It now keeps a ring of
  request times, and starts at the oldest request that those bytes cannot have answered.
- Hedging late commits over the detour before the probe returns would save 300 ms more, and was not built.
  A paused leader looks like a cut link until then, so it would get every request twice, in its worst moment.
- A probe's response that is late by some time gives the other path that much longer. Otherwise the end of a
  pause or of a partition would be a race between the paths.

The transport sends pending idempotent calls again, instead of failing them. A reader that saw all its
sources fail at once would mark them as suspect, and might run out of replicas.

Two mistakes showed only in use:

- **A slow link looked cut.** At 1 Mbps behind a backlog, responses waited long enough for a switch, and
  the whole backlog then went home over the detour, at twice the fees. Copies now have their own route,
  which leaves the direct link after 8 s without any byte from it, and returns at the first one.
- **With both forwarders paused**, a gateway refused uploads for 5 s, because each candidate had to time
  out before the next was tried. While no path answers, three more now start at intervals of 500 ms.

## Overflow

Measured with `OVERFLOW=true benchmarks/drain.sh 1MB 700MB 180ms 100Mbps` on four busy cores, in per cent of one link:

| Rule | Drain |
|---|---|
| For each source: the detour, if it has fewer reads and its oldest is younger | 100 to 170, without a plateau |
| **For each region: a limit on the detour's reads that makes its latency equal the direct link's** | 172 to 188 for 12 s, then less |

We expected the first rule to split evenly. But a worker has only a few reads at each source, and sends
them in bursts, so most found nothing to compare with. A slow detour would also have held half of a
window, and a copy proceeds in order. `OverflowModelTest` covers that case.

At 50 Mbps the second rule held 168 to 190% after about 13 s, and fell once few extents were left, so the middle
four fifths of two drains had 166 and 140%. In the second, uploads in `fra` had a p99 of 329 ms, and 310 ms after the
drain. The machine's noise was larger than that difference.

Each hop is paced by the coordinator of its own link. Forwarded copies are a third class there, with the
remainder and at least 5%. Strict priority would stop the copy home whenever a link is cut and the transit region is busy.

## Measurements

`PROFILE=dev benchmarks/detours.sh --size 20KB` with all 15 nodes, the links and the load on four cores of a machine with a
load average of 50 to 180. Single runs. No request failed. Nothing was measured at 6,000 uploads/s or on a quiet machine.

| Fault | Uploads/s | Longest wait of an upload, ms |
|---|---|---|
| Both directions | 200; 400 | 1,098; 1,143 |
| From home only | 200 | 1,064 |
| Towards home only | 100 to 400, six runs | 1,453 to 1,629 |
| The same, if repeated responses do not count as bytes from the link | 100, two runs | 921, 1,262 |
| Three flaps | 200 | 1,031 |
| Both directions, and then a killed forwarder | 200 | 1,016 |

On the detour the p50 was 322 ms for uploads and 317 ms for reads at 200 uploads/s.

We first blamed the cut towards home on the detector's interval of 500 ms. Removing that changed nothing. The cause is that
home gets no acknowledgement of its last datagrams and repeats them over TCP, which looks like a working link. The seeded
simulation has no QUIC, and so stays below 1.2 s.

The cost without a fault, of all 15 nodes in one run each, against the same build with the selectors disabled:

| | With | Without |
|---|---|---|
| Idle: CPU, ms/s; voluntary context switches/s | 566; 1,272 | 579; 1,310 |
| 200 uploads/s for 15 s: CPU, s; switches | 49.3; 164,889 | 48.0; 158,491 |
| Sockets when idle | 2,607 | 1,329 |

`DetourIT` with 20 faults found no violation in 7,545 operations. 16 uploads got a 503 within 3 s, seven seconds after the first
switch and before the next fault, at a load average above 300. The cause was not found; a stall of the shared disk would fit.
A second run had 99 such answers and no violation. There the index leaders' processes stalled for up to 600 ms, and clients in
`sin` and `fra` failed too, so the CPUs were short. Both times the JVMs were cold and had just switched; the share of the
new tunnels' handshakes was not measured.

## At 6,000 uploads/s

One run on a quiet machine, in memory, failed no request. The longest waits were 1,061 ms for a cut in both directions, 1,042 ms for flaps, and 2,008 ms for a cut
towards home, although repeated responses no longer count. The p50 was 325 ms in the interval of the cut, and 651 ms in the next.

**The cut towards home.** Home can still send, and any of its bytes counted as a working path: late responses, errors, and parts of the TLS records of repeated responses. One such read
cancels a round of probes. On connections for small calls, only the response to a pending call now counts, and only up to the time at which it was due. `DetourTest` has late responses, and
failed before. Which bytes did it at 6,000 uploads/s was not traced; at 300 there were none. At 1,500, all five gateways now switched 320 to 360 ms after their first probe.

| One run each at 6,000 uploads/s | Both directions | Towards home | p50 in the next interval |
|---|---|---|---|
| Before, quiet | 1,061 ms | 2,008 ms | 651 ms |
| After, on a host that kept the vCPUs waiting for 325 s in 190 s | 1,142 ms | 1,376 ms | 636 ms |

So 1.2 s is still missed towards home. The design's budget is about 0.9 s, so the rest is a burst of repeated commits on connections that were idle, or the host.

**The p50 on the detour** rises when the copies follow, 8 s after the cut. They fill both hops, since the uploads alone are 96% of a link. Of the 636 ms, 634 are spent between gateway and leader
(`index_link`), so admission, the disks and consensus are ruled out. With a quarter of the uploads and of the bandwidth, the copies fill the hops just as well, but the p50 was 337 ms, and the pacers of both
hops mostly saw queues below 15 ms. So it depends on the absolute rate, not on the link's use.

Two explanations fit, and [later runs](measuring-tools.md) point to the first:

- The link simulator's one thread is saturated, since it carries both hops and four crossings per commit. With the transport alone on starved CPUs, small calls took 400 to 1,200 ms on a detour that
  carried under half of its rate. The pacer ignores stalls by design, and went on growing.
- Both hops' queues are full and pass for the path. In the simulator, each then adds 100 ms and a turn of every waiting connection, about 330 ms together.

The thread's CPU use in that interval would tell them apart, and so would the same uploads on links of 500 Mbps.

`DetourIT` with 12 faults had no 503 in about 2,250 operations. The earlier ones stay unexplained. At load averages near 300, `detours.sh` got refusals even before its first fault.
