# One fast clock extended a rotated key on every node

Found by an independent tester, a model that wrote none of the code.

**How it showed.** The node that answered `key rotate --grace-period 0s` was 5 minutes ahead. 20 s
later, the old key deleted an object through a gateway with a correct clock.

**Cause.** `AccessKeys.rotateKey` computed the expiry from that node's system clock.

**Fix.** Index nodes use the median clock of their region. The
[entry on deleted uploads](leader-clock-deletes-uploads.md) has that fix, its limits and its cost.

**Test.** `ClockSynchronizerTest` covers the median clock. No test rotates a key under a skewed clock.
