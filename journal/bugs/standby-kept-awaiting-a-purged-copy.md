# A standby kept awaiting bytes from a purged copy

**Found by** the seeded simulation of the operator's commands, in 1 of 200 seeds. It was not run on processes.

**How it shows.** A backup is taken while a moved bucket still awaits bytes from its former home. The move ends, which purges that copy, and the bucket gets a new standby. Only the primary's
home is restored, so the standby takes over by force, and `resync` makes the restored copy the standby. A planned failover or move back then leaves those objects unreadable, and
`lost-keys` lists them as lost. The other copy still has their bytes, so do not delete them. A move does not remove that copy while bytes are awaited.

**Cause.** The restored rows await the purged copy's ranges. A backfill keeps a version's local state (`StandbyVersions.putVersion`), also if that is only an awaited row, and
`StandbyRepair` examines only bytes in its own home. A planned failover allows awaited bytes, since it takes them for the primary's.

**Fix.** The [redirection of a standby](standby-awaited-a-former-copy-forever.md) to its primary's bytes, which was built for another trigger of the same cause.

**Test.** `StaleAwaitedRowSimulationTest`, which fails without that fix.
