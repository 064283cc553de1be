# `SpaceReclamationIT` failed intermittently

Found by a run of `bin/test` in a fresh clone.

**Symptom.** After 3 minutes the home region stored 6,006,000 bytes instead of 3,006,000.

**Cause.** The test sends a put of 1,000,000 bytes that fails its condition. It is the last append of an
extent that also holds a kept object. If one sync takes over about 20 ms, the append is hedged, and
its three copies [stay past the sealed length](hedged-append-outlives-erase-deadline.md).

**Reproduction.** With one replica's node stopped by `SIGSTOP` during that put, the test's workload
leaves exactly 6,006,000 bytes on release 0.2.0. Without the signal it leaves 3,006,000.

**Fix, tests and cost** are those of the linked entry. `SpaceReclamationIT` was right, and is unchanged.
