# Two slowdowns within the guarantees

Measured on a local cluster by an independent tester, a model that wrote none of the code. Neither lost data or gave a
wrong answer. Their causes were not investigated, and no fix was attempted.

**Simultaneous large completions.** On four saturated cores, 2 to 34 of 40 simultaneous CompleteMultipartUpload requests
of 10,000 parts each got 503, because their shard did not answer in time. Ten at once got none, and with retries all 40
were answered within 15 s. The parts had one byte, so the correct answer was `EntityTooSmall`; valid completions of
that size were not run. The [guarantees](../../docs/guarantees.md) permit such an error.

**A hung home disk.** At 100 Mbps, a backlog of 797 MB drained in 98 s while one home node's data disk hung, and
in 81 s otherwise. In both pairs of runs the rate was about 17% lower. Faster links were not run. P5 promises the link's
rate after healing, and here the fault persisted.
