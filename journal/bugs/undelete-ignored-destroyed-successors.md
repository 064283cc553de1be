# undelete restored a version that was noncurrent at `--as-of`

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A key had `old` and `good` at `--as-of`. Then `good` was deleted by its id, and the key was overwritten. `undelete` made `old` current,
printed `restored` and exited with 0. Without the overwrite it reported no change.

**Cause.** A version that becomes current again loses its `superseded_millis`, so it looked current since its creation.

**Fix.** From feature version 5, such a version records the period in which it was noncurrent, and the exact listing has it. If `--as-of` is in a period, the outcome is
`version_destroyed`. `undelete` itself removes markers by id, so a period also says whether it had only markers. The key then had no object, and the outcome is `no_earlier_version`.
Times outside the periods are unaffected, so a repeated run still succeeds.

**Rejected.** One period per version would span the time between two deletions, in which the version was current.

**Cost.** About 20 bytes per period, only in such versions.

**Limits.** Both leave the key unchanged and print `version_destroyed`.

- Beyond 16 periods, the oldest two are merged with the time between them.
- A version that is destroyed while noncurrent leaves no trace of its kind. So the time between two markers that `undelete` has removed counts as destroyed.

Deletions from before feature version 5 have no period.

**Tests.** `VersioningIT.undeleteRestoresNoVersionThatWasNoncurrentAtThatTime`, `undeleteCountsNoMarkerThatItRemovedAsADestroyedVersion`,
and `VersioningTest.boundedNoncurrentPeriodsCoverEveryDestroyedSuccessor`.
