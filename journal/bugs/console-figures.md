# The console showed wrong figures

Found in a browser by an independent tester, a model that wrote none of the code.

**How it showed.** A node that returned from a pause showed as 405 Mbps on an idle link of 20 Mbps.
Disks and "Groups led" showed partial sums as totals. Locate did not say that an object's nodes were
down. The time to drain nearly doubled after a reload, and was noise under a light load.

**Cause.** `status` summed over the nodes that answered, so a returning node's whole counter looked
like new traffic. The backlog falls only by whole extents, and the page inferred the progress of the
running copies from its own samples, which a reload discards.

**Fix.** A region's disk space, uploaded bytes and sent bytes are null in `status` unless every node
that contributes has answered. `locate` names the unreachable nodes. The workers report how much of their
running copies is done, as `copied_bytes`, so the page needs no earlier samples of the backlog. A load
whose bytes arrive home within 20 s shows as "keeping up".

**Tests.** `checkPausedNode`, `checkUnreachableHolder`, `checkCopyProgress` and `checkDrainTime` in
`client-tests/console-check.js`, and `console-estimates.test.js`.

**Without the fix.** With the former sums, `locate` and page, `checkPausedNode` sees a partial sum,
`checkUnreachableHolder` no unreachable node and `checkDrainTime` no estimate in seconds; with the progress
taken from the page's samples, `console-estimates.test.js` gets 82 s instead of 52 s after a reload.

**Cost.** One field in the status. Below feature version 3 the time to drain is unknown.

**That fix went too far.** One dead node then removed its region's link rate and time to drain. `status` now also gives the
counters by node, and the page adds the growth of those that two refreshes share.
