# The browser test saw no progress of a copy

**Symptom.** In two CI runs, `checkCopyProgress` waited 180 s for `copied_bytes` above zero, after an upload of 40 MB behind a link of 20 Mbps.
The nodes logged nothing. The second run printed its samples: `pending_bytes` was 0 in the last 27. So the copy had not stalled, but had ended unseen.

**Cause.** The test assumed that the upload is much faster than the link. In CI, 15 nodes and a browser share four cores. If the link keeps up, a stream copies the object in
rounds of a few MB. A round's reads share the link and end together, and its bytes then leave `pending_bytes`. So `copied_bytes` is rightly 0 most of the time.

| Upload, on a local cluster | Samples with progress while bytes were pending |
|---|---|
| Unlimited; four runs, two of them after a partition | 71 to 83% |
| Limited to 16 Mbps; two runs | 22 and 44% |

The speed of the failed uploads was not recorded, so this cause is inferred. The test now prints it.

**Fix.** If the object is home before a refresh has shown progress, the test repeats the upload behind 4 Mbps. That attempt must show progress, and a stall still fails both.

**A wrong guess** was a pacer left at a tiny rate. In traces of the browser checks it returned from 1 Mbps about 3 s after each healing. But the case that was aimed at it
found [a real stall](copy-stalled-on-a-much-slower-link.md).

**The check's duration** has no single cause. At a load average of 200 to 350 it took 221 s, and no step over 36 s. The copies and the pacer were idle for most of that time.
The steps wait for refreshes and start a JVM for each `homeward` command, which took 3 to 4 s there. CI gives all that four cores, and production's JVM options.
