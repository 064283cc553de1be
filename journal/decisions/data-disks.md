# Several disks, and a device for the journal

**Problem.** Copies, compaction and deletions delay the journal's syncs on a shared device. With the
journal and the Raft log on tmpfs, a prototype's sync p99 fell from 19–42 to 10–13 ms. That is an
upper bound: the test machines have one device, so the setting's own gain is not measured.

## Options

| Option | Verdict |
|---|---|
| One node for each disk | Works without code, but placement would count one machine as several nodes, and each costs a JVM. |
| One store, journal and thread for each disk | Rejected: every disk would sync its own journal, so groups would shrink and wake-ups grow. |
| **One store over a set of disks** | Chosen. `DiskSet` routes by file name, so recovery, reuse and space accounting stay as they are. |

## What could lose data

- **A changed setting.** Acknowledged bytes can be only in the journal, even after a clean stop. Had
  `journal_directory` been the only record of its location, removing it from three nodes would lose
  them. So the data directory lists every directory ever configured, and they stay readable.
- **A disk that returns.** While a disk is absent, replay recreates the start of its replicas on
  another one. The old rule, that a sealed file beats an open one, would then hide the longer
  original. The longest file now counts.
- **A directory that vanishes.** Writes to an open file go on succeeding, and the inventory would list
  its replicas until the scrubber reached them, up to weeks later. The probe of free space therefore
  checks the directory's identity too.

A journal disk that is absent at one start and returns later is not replayed, since its replicas
are sealed by then. It is a lost disk, and repair covers it.
