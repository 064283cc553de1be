# A planned failover could make objects need a retired master key

**Found by** an independent test by a model, together with [a related bug](retired-master-key-was-still-needed.md), whose fix left this part.

**How it showed.** Release 0.4.0 encrypted a standby's copy of a plaintext object under the current master key. Once that key was retired, a planned failover made the object unreadable, and a move then deleted the readable copy.

**Cause.** No step compared the standby's keys with those of the gateways.

**Fix.** From feature version 5, `failover` and `move` scan the standby's home, and refuse if a version there needs a key that no gateway has. A standby that was added at that version needs only
its primary's keys, so it is not scanned. `--accept-data-loss` skips the check.

**Cost.** One scan of a home for each planned failover to a standby from 0.4.0, until it is removed and added again.

**Test.** `FailoverHistorySimulationTest.findsAStandbyThatNeedsAMissingMasterKey` covers the scan. No test runs the commands against a standby that 0.4.0 has written.
