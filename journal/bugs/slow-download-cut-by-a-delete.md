# A slow download was cut when its object was replaced or deleted

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A download at 0.5 MiB/s ended 83 to 86 s after its object was replaced.

**Cause.** Released ranges stayed readable for one grace period, whether or not a read needed them.

| Option | Assessment, on paper |
|---|---|
| A longer grace period | Delays the space of every delete, and a slower download still fails. |
| Pin the version in its key's shard | A pin must precede the delete, so every GET would log a command. |
| Read leases in the memory of the catalog's leader | A new leader would have to hold back all drops until the leases are renewed. |
| Restart the grace period by a logged command, only for ranges that are already released | Chosen. The grace period covers the time until the first report. |

**Fix.** From feature version 4, `RangeRetention` reports one range per extent for each read that is older than a quarter of the grace period.
`GraceExtender` logs those that overlap a release, unless a disk of the extent is 90% full. `ReleasedSet.extendGrace` never passes the
time at which the erasure is due, and never revives a range that a running rewrite omits. It postpones an early compaction too, which would
otherwise copy the retained bytes once per grace period.

**Cost.** While long reads run, one request per event loop and shard every 15 s. The reported range also retains deleted neighbors that lie
between two of the read's fragments. An extent without live bytes is neither repaired nor copied home meanwhile.

**Tests.** `SlowDownloadSimulationTest`, whose reads fail without the reports, and `ReleasedSetTest`.

**Independent check.** A tester, a model, ran downloads of a minute against a grace period of 8 s: of home and pending bytes from both
regions, of a range, of a multipart object, after a delete by version id or of the whole bucket, and with a stall of 30 s, while a shard's
leader was killed. All finished, and the space returned. With disks over 90% full, the space returned within 15 s, and the downloads ended early
without a wrong byte. But one failed disk, which reports no free space, also counted as full and cut a download. It is now ignored
(`GraceExtensionTest`).
