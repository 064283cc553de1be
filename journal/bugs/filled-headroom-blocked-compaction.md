# Headroom that an older release had filled blocked compaction

Found by a developer, a model, as a limit of [the shares](repair-takes-compaction-headroom.md), and reproduced
in virtual time.

**Symptom.** Repair had filled a home's headroom at feature version 2. After the upgrade, deletes still freed nothing.

**Cause.** The shares keep repair out of the last quarter, but cannot empty it. No compaction could reserve its replicas.

**Fix.** A compaction may exceed the headroom by an eighth of it, on a node that is about to free a replica that is
at least as long. Every release leaves a quarter of the headroom free on the device, so that space exists.

**Limits.** As on any full home, a rewrite that takes more space than the extent's intact replicas waits for room.

**Test.** `FullHomeRepairTest.compactsAfterRepairAtFeatureVersion2HasFilledTheHeadroom`.

**Cost.** With a full read cache, a node can exceed `storage.capacity_bytes` by 1/64 of it, at most 512 MiB,
until the swap.
