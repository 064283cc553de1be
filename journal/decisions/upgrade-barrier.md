# A barrier at the start replaces the checks for old feature versions

## Problem

99 checks in 58 files let a node run beside 0.1.0 and 0.2.0. Each was a second path that only an upgrade
exercised. Without them a node produces the commands of version 3 whatever its map says, and 0.1.0 applies such a
command wrongly without an error. Yet the data of those releases must still open, and its map says 1 or 2.

So nothing of version 3 may reach an old process: by a call, on a disk that it gets back in a rollback, or through
a node of 0.3.0, which understands a new log entry and passes it on. A cluster of 0.3.0 can be at version 1 or 2,
while one old or dead node holds it back.

## Options

None was measured; they differ in safety.

| Option | Verdict |
|---|---|
| Treat every map as version 3 | One node upgraded by mistake feeds new commands to old replicas. |
| Refuse old data, and require 0.3.0 in between | Old backups would need an old binary for good. |
| An offline command that raises each directory | One more step on every machine, and it cannot see a node that still runs. |
| Run the map's group first, and let its leader raise the version as usual | The group's resume logs fields of version 3, so its checks would have to stay. One dead node would keep the whole cluster down, with no admin API to remove it. |
| Each node asks all others before it opens anything | Chosen: `UpgradeBarrier`. |

## Details that the first design had wrong

- **Refusing old callers from the start.** A node of 0.2.0 exits when an index node answers `REFUSAL_RELEASE_TOO_OLD`.
  One mistaken upgrade could have ended the old nodes. The refusal now begins only with the rise.
- **Asking with `prepareFeatureVersion`.** Old releases serve it only to index nodes of their own history. The barrier
  has a call of its own, takes an error for an earlier release, and reads that node's version from its map.
- **Rising to version 3.** A silent 0.3.0 could then return and relay entries to a silent 0.1.0. Version 4 excludes both.
- **Rising after a timeout alone.** A node that was upgraded alone and cut off would lose its rollback. So would a wiped
  node with an old initial map in a rolling upgrade. The timeout now also needs a majority of the map's voters.
- **Trusting `format_version: 3`.** Release 0.3.0 writes it in its second round, which another node's rollback can still fail.

## What stays

One check of the map's version: data from before version 3 has no record of which witnesses are informed, so at its first
resume any remote answer counts. The state machines keep the flags with which old log entries replay as they ran.

## The minimum rises to version 4

The checks for running beside 0.3.0 are deleted in the same way. Two details moved with the minimum:

- Release 0.4.0 answers the barrier's call, also in an unfinished upgrade at version 3, where it looked like a waiting node of this release.
  The answer now has the supported version too, in a field that 0.4.0 ignores.
- Release 0.4.0 writes `format_version: 4` in its second round, so only a higher one proves a decision.

Two migrations of older rows, the usage count and the erasure scan, still begin only once the map has version 4.
