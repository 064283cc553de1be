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

## Overflow

A copy's read takes the detour if the oldest read on the direct path has waited 100 ms beyond the round
trip and longer than the oldest on the detour, and the detour has fewer. Choosing by the count alone was rejected on
paper: a slow detour would hold half of a stream's window, and the stream proceeds in order.

Each hop is paced by the coordinator of its own link. Forwarded copies are a third class there, with the
remainder and at least 5%. Strict priority would stop the copy home whenever a link is cut and the transit region is busy.
