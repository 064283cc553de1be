# One stall kept a gateway off its own disk, and caused needless hedges

Found by an independent review by a model, which restored two fault tests that had been dropped.

**Symptoms.** After its disk had stalled for 160 ms, a gateway stored no replica there for 5 to 6 s, and so sent half as many bytes again.
Stalls of 25 ms in its own network caused 7 hedges in 1,875 uploads.

**Causes.** Every append that a stall holds back was a sample of `NodeLatency`, and an avoided node gets no later ones.
After a stall of the shared path, the answers arrive in any order, so the first one made the older appends count as overtaken.

**Fixes.** A node's first stall in 30 s adds no samples to its mean. Appends still avoid the node while it lasts, and a second stall counts in full.
An append that a silence of all other nodes has held back gets half a hedge delay after that silence.

**Tried.** Taking the stall from the latency of its first answer left one hedge, because that answer can belong to the youngest append.

**Cost.** A node that becomes slow by 50 ms or more is avoided one of its latencies later. A hedge after a stall of all nodes is sent about 5 ms later.

**Tests.** `UnevenNodesTest.leavesOwnNodeOnlyWhileItsDiskStalls` and `hedgesNothingWhileOwnNetworkStallsBriefly`, which were expected failures. They run in virtual time, and nothing was measured on real nodes.
