# The procedures for a restore and for a lost node omitted steps

Who found it was not recorded.

**Symptom.** A restored single region accepts only the access keys of its copy, which the operator was not told to keep.
For a lost node, the manual ran `node remove-lost` before adding a node, although without a spare that command waits for one.

**Cause.** The documents were incomplete. The system behaved as designed.

**Fix.** [The restore](../../docs/recovery.md) includes `cluster.json`, and [a lost node](../../docs/operations.md#a-lost-node)
is replaced before it is removed.

**Test.** None, because only documents changed.
