# The browser test saw no progress of a copy

**Symptom.** In two CI runs, `checkCopyProgress` waited 180 s for `copied_bytes` above zero, after an upload of 40 MB behind a link of 20 Mbps.
The nodes logged nothing. The second run printed its samples: `pending_bytes` was 0 in the last 27. So the copy had not stalled, but had ended unseen.

**Cause.** The test assumed that a copy's reads end one after the other. But the senders serve their connections in rotation, so reads that start together end together, and
their bytes then leave `pending_bytes`. The page refreshes every 2 s plus the status's latency, and can miss that moment in two ways.

| Case, on a local cluster | Samples with progress while bytes were pending |
|---|---|
| A fast upload; four runs, two of them after a partition | 71 to 83% |
| An upload of 16 Mbps, which a stream copies in rounds of a few MB; two runs | 22 and 44% |
| The browser check on four cores. The worker's window still held 25 MB from the fast link; its first read ended after 8.5 s, and most after 12 s | Only the sixth |

Which of the two hit CI was not recorded.

**First fix.** If the object was home before a refresh had shown progress, the test repeated the upload behind 4 Mbps. That left the cause: at 20 Mbps the partly copied state can be shorter than a refresh.

**Fix.** The test has one attempt again, with the same 40 MB behind 4 Mbps. The 15 MB beyond a window of 25 MB then take 30 s, and the link is slower than the upload of the second row,
so a stream's rounds grow. A copy that fits into one window still shows its progress late. 128 MB at 10 Mbps passed too, but a review by a model judged that an easier workload.

**Not built.** A sender could finish its oldest responses first. That would smooth the console's figure for one window after a slowdown, but would move the whole rate from connection to connection,
which only real links can test.

**A wrong guess** was a pacer left at a tiny rate. In traces of the browser checks it returned from 1 Mbps about 3 s after each healing. But the case that was aimed at it
found [a real stall](copy-stalled-on-a-much-slower-link.md).

**The check's duration** has no single cause. At a load average of 200 to 350 it took 221 s, and no step over 36 s; on four shared cores 203 s. The copies and the pacer were idle for most of that time.
The steps wait for refreshes and start a JVM for each `homeward` command, which took 3 to 4 s there. CI gives all that four cores, and production's JVM options.
