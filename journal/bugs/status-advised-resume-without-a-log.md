# `status` advised a forced resume while no disk was mounted

A lead from a model that wrote none of the code.

**Symptom.** With all home disks unmounted, `status` said that a group "waits for []", and advised `force-resume`.

**Cause.** `Warnings` took every group in `AWAITING_VOTERS` for one with an absent voter.

**Fix.** If all voters run, it advises mounting their disks.

**Test.** `GroupWithoutLogWarningTest`.
