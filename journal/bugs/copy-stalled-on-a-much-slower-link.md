# The copy home stalled on a link that had become much slower

Found by reading the code behind [a failed browser test](console-saw-no-copy-progress.md), which had another cause.

**Symptom.** After 1 GB had drained at 1 Gbps, the link was set to 1 Mbps and 40 MB were uploaded. They need about 6 minutes. The copy had synced 2 MB
after 123 s, started again after 245 s, and had synced nothing after 464 s. The link was busy all the time.

**Cause.** A worker's window holds 1.2 s of the link's former rate, here 32 MB, and shrinks only when a unit ends. The senders serve their connections
in rotation, so hardly any read ended within its timeout of 2 minutes. A response crosses the link although its call has timed out. Each retry therefore
waited behind the earlier attempts, and timed out too. By that arithmetic, a fall by a factor of 100 is enough.

**Fix.** A call of the class `BULK` does not time out while its connection is receiving a response. A connection without bytes still closes after 20 s, and
hedges still cover a source whose disk hangs.

| Not built | Why |
|---|---|
| Shrink the window when a unit fails | Up to three windows of abandoned responses would cross first. |
| Restart an idle window from its initial size | It misses a link that slows during a drain, and delays the drain after a partition. |
| A longer timeout | It only moves the factor. |

**Test.** `LinkSimulatorTest.completesACopyWhoseResponseTakesLongerThanItsTimeout` failed before.
