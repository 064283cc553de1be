# A lagging standby stored erased names and plaintext

**Found by** an independent test by a model.

**How it showed.** `erase --wait` reported "complete" while a standby's bytes lagged. 45 s later, 114 of 120 erased names were in the standby's index log again. With `encryption.by_default` off,
the plaintext of 73 of 150 erased objects was on its disks.

**Cause.** A copier keeps thousands of tasks in memory, and runs them although their versions are gone. Its commit was logged with the key, and refused only when applied. It stored plaintext as such if
encryption was off by default.

**Fix.** The leader logs a commit that no row awaits without its key and secret. A copier always encrypts, so bytes that land after an erasure have no secret anywhere.
Cancelling the copiers from `erase` was rejected: it would not reach a commit or an append that is already on its way.

**Cost.** One row read per copied object on the standby's leader, and AES for copies of plaintext. A copier still spends the link on the deleted objects that it had queued.

**Tests.** `StandbyErasureSimulationTest`; its first test was an expected failure.
