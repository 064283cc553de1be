# Uploads were acknowledged from nearby disks after ship-home-first was set

Found by an independent test by a model.

**Symptom.** Right after `bucket set --ship-home-first true` had succeeded, five uploads went through a distant region,
which was then destroyed. All five were lost. The window was about 0.8 s.

**Cause.** The command only changed the map, and a gateway chose an upload's region from its own copy when the
request entered. So a running upload also kept writing nearby, however long it lasted.

**Fix.** Enabling the setting makes every request need the new map, and the command succeeds only once the bucket's shards
enforce that. At each attempt to commit, a gateway checks the upload's extents against the bucket in its current map, and
first copies the bytes home through `UploadMover` if they are elsewhere. Logging the setting in the shards would
affect only this bucket, but would keep it in two places and need a new feature version.

**Cost.** After each such command, a gateway of any bucket whose map has not yet arrived refreshes it once. An upload that
was running is sent home after its last byte. The command fails if a shard of the bucket's home does not answer.

**Test.** `LateSettingsSimulationTest.shipsHomeFirst`.

## A completion with earlier parts

An independent review by a model noted that a later completion could include a part that was still nearby, so the object was acknowledged and
lost with that region. From feature version 5 on, the completion's durability check also requires every part to be home. The shard moves
their extents to the front of the backlog, and the gateway waits as for a repair. So such a completion takes as long as that copy, and gets 503 after 45 s.

**Test.** `LateSettingsSimulationTest.shipsEarlierPartsHomeBeforeTheirCompletion`.
