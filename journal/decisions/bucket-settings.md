# Bucket settings that shards evaluate

## Problem

Versioning decides whether a write destroys its predecessor. If a gateway decided that from its copy
of the map, a gateway that had not heard of `Enabled`, or an upload that began before it, would destroy
a version after PutBucketVersioning had succeeded. So each shard logs the settings. The map and the
shards are separate consensus groups, and the gateway that coordinates the change can die between them.

## Options

| Option | Outcome |
|---|---|
| Numbered attempts, as for a bucket's deletion | Not needed. Nothing is ever rolled back, so the highest generation can simply win. |
| A second field per bucket, the generation that all shards have confirmed | It needs its own background task, and its own rule for reads. |
| Make the change a revocation of the bucket's documents, like a policy | Chosen. |
| Revoke all principals, so that every gateway's copy has the setting | Every request in the cluster would repeat once, and no write needs the gateway to know. |

The generation is the map version of the change. The map already records the highest revocation that
every shard has logged, and its leader repeats the others. `AccessEnforcer` now also sends the settings
whose generation is above that version. That one addition makes the PUT wait, lets the map's leader
finish it, and makes a GET complete an unconfirmed change before it shows it. The cost: while any home is
unreachable the enforced version stands still, so every later change is sent again in each round.

A PUT from a region 180 ms away took 2.0 and 2.3 s on a loaded machine. It is a sequence of round trips,
and was not optimized.

## Resumes

- A shard that resumes logs the map's settings before any write. A home other than the first may have
  to use its own nodes' copies. So the PUT also waits until a majority of that home's index nodes have
  saved the map. Waiting for all would fail with one node down.
- A map that resumes may have lost a generation that shards hold. Leaving that alone is dangerous in one
  direction: the map would show `Enabled` while the shards are suspended. So a resume gives all settings
  a new generation, and a returning copy with the lost change applies it again.
- Not covered: if a bucket's very first setting is lost with every copy of the map, GetBucketVersioning
  shows no state while the shards keep versions, until the PUT is repeated. No version is lost.

`BucketSettingsTest` runs changes and reads under seeded faults, and `MapResumeTest` the resumes.
