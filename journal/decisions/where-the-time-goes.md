# Where the time goes at full size

## Questions that one machine cannot answer

One machine's disk ends at 450 MB/s and its cores at about 10,000 uploads/s, a sixth of the target.

1. At 60,000 uploads/s and 25 Gbps into a 10 Gbps link, does the cost per upload stay flat, does the tail hold, and where
   does the time go? The machines are those of [0.2.0's second series](full-size-runs.md#second-series), whose disks just hold the run.
2. Do 15 index nodes with 12 shards carry 300,000 commits/s, and refuse the excess without an election?
