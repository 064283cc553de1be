# The browser test saw no progress of a copy

**Open, cause unknown.** Once in four CI runs, `checkCopyProgress` waited 180 s for `copied_bytes` above zero, after an upload of 40 MB behind a link of 20 Mbps.
A partition had healed just before. The nodes logged nothing after that, so the copy either ended unseen or stalled silently.

The wait now begins before the upload, and prints each sample, so that another failure will tell which. Four runs passed. In each, the copy showed progress
only after the upload had ended, which does not support the first explanation.
