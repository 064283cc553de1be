# A former primary was taken for a deleted bucket

An index node that starts with an earlier map records each of its buckets that the current map lacks as deleted. After a failover the
earlier id names the standby, which is not among the map's buckets. Any shard there that had ever resumed then closed and purged it, with
the bytes that the new primary still awaited.

`StandbySimulationTest.failsOverUnderAllFaults` found it in 3 of 6 further seeds, as an empty standby (S2) or a released range (I7). The one
default seed had passed. The first guess was a sweep after an empty backfill; no path allows that.

The recorder now counts standbys as live, and a shard ignores the record of an id that is a standby.
`FailoverSimulationTest.keepsTheFormerPrimaryWhenANodeReturnsWithAnEarlierMap` covers it.
