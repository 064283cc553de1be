# undelete restored the predecessor of a destroyed version

Found by an independent tester, a model that wrote none of the code. No release had the bug.

**Symptom.** Put `old`, suspend versioning, put `good`, note the time, put `fix`, enable versioning.
`undelete --as-of` that time made `old` current, printed `restored` and exited with 0. With a delete
instead of `good`, it brought back an object that had been deleted at that time. Without the suspension
it kept the later object.

**Cause.** The command took the newest listed version that is not later than `--as-of`. A listing shows
no trace of a null version that was replaced, or of a version that was deleted by its id.

**Fix.** A version that becomes noncurrent stores its successor's date, and the exact listing has it.
If that date is not later than `--as-of`, the successor is gone. The key stays as it is, with the outcome
`version_destroyed` and exit status 1. The field adds 8 bytes to a noncurrent row.

**Rejected.**

- Skipping every key with a null version after the target needs no stored field, but refuses to undo a
  mass delete in a suspended bucket, which is safe.
- Storing the replaced null version's date in the new one misses deletions by id, and a chain of
  replacements needs more than one date.

**Limit.** Deleting the newest version by its id makes its predecessor current, which clears the field.
The command then treated the deleted version as never written, until [a later fix](undelete-ignored-destroyed-successors.md).

**Test.** `VersioningIT.undeleteRestoresNoPredecessorOfADestroyedVersion`.
