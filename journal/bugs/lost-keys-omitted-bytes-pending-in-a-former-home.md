# `lost-keys` omitted bytes that were pending in a silent former home

**Found by** the seeded simulation of the operator's commands, in 1 of about 140 seeds. It was not run on processes.

**How it showed.** An object of a bucket in usw was uploaded through fra, and the bucket moved to fra before those bytes had reached usw. Then fra was cut off, and the bucket was
forced back. The object answered 503, but `lost-keys` was empty, although the failover says that it lists the objects whose bytes only fra had.

**Cause.** After a forced failover, `lost-keys` examined only the rows that await bytes. This row awaits nothing: it refers to an extent of its own home, whose replicas are in fra.

**Fix.** While the former primary's region is unreachable, `lost-keys` also lists that bucket's objects with bytes that no other node confirms, with `may_recover`.

**Cost.** In that state, each page of `lost-keys` examines the new home's extents that are pending in the former one.

**Test.** `LostKeysSimulationTest`.
