# A home prefix was never repaired

Found by a developer, a model, from reading the code, and reproduced in virtual time.

**Symptom.** While a nearby region was down, three home nodes were lost 45 s apart. Bytes within a home prefix,
which count as `HOME`, became unreadable, and would have been lost with the nearby region.

**Cause.** Repair and inventory considered only a row's placement. They relied on the copy home to replace the
prefix, which needs the nearby region.

**Fix.** The prefix of a sealed extent is planned like a home extent of its own, and rebuilt under a lease with
`repairs_home_prefix`. Inventory reports its missing, short and corrupt replicas. Such a repair saves no placement
record, because a restore from it would release the bytes after the prefix.

**Limits.** An open extent waits for its seal, which takes up to 5 minutes in a partition.

**Tests.** `StreamTest.prefixIsRepairedWhileItsNearbyRegionIsDown` and `repairsNoPrefixBeforeFeatureVersion3`.

**Cost.** Three new fields, from feature version 3.
