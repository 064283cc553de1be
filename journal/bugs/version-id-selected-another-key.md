# A version id selected a version of another key

Found by an independent tester, a model that wrote none of the code. No release had the bug.

**Symptom.** In three runs, 1,500 uploads to distinct keys got 1,004, 1,000 and 1,009 distinct ids.
A delete of one key with another key's id, as from a script that pairs them wrongly, destroyed the first
key's only version each time. With an id that differed, the same request changed nothing.

**Cause.** An id was the shard's version number XOR the bucket's id. Each shard has its own counter, and
hashed keys advance all counters at the same rate.

**Fix.** The mask also has a 63-bit fingerprint of the key. A foreign id then decodes to a number that no
shard has reached. Nothing stored changes.

**Rejected.** Mixing in the shard's id would suffice today, but the ids that clients have stored would
then depend on how keys map to shards.

**Wrong guess.** A repetition with eight keys found no duplicate: other load had moved the counters apart.

**Tests.** `VersioningIT.selectsNoVersionByTheIdOfAnotherKey`, `VersionReadTest.decodesTheNameOfAnotherKeyToAnotherNumber`.
