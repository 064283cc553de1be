# `erase` missed plaintext in open extents

Found by an independent tester, a model that wrote none of the code.

**Symptom.** A plaintext upload was hedged during a pause of 0.3 s, deleted and erased. The receipt was complete, but three replicas of the losing extent kept the object.

**Cause.** A shard learns of an extent's unused ranges only with the seal, or from the recovery of a dead gateway's session. That holds for hedged, repeated and abandoned
appends and for discarded tails, at home and nearby. The erasure did not wait for either.

**Fix.** It first lists the open plaintext extents, asks their nodes which of them have a replica, and waits for those seals. Preallocated extents
have no replica, and may never be sealed. It also waits until the rows of extents that were sealed empty are deleted. No call is new, so this works at every feature version.

It does not wait until the extents are settled, since one slow upload would then make every receipt incomplete. So it does not cover an upload that has
not ended, or an append that has reached none of its nodes by then.

**Test.** `OpenExtentErasureSimulationTest`. Without the fix, six files of the open extent have the plaintext.

**Cost.** Under a load of plaintext uploads, an erasure takes up to `gateway.max_extent_age` longer. If that setting exceeds 45 s, the step can count as stuck.
