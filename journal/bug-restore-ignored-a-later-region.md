# A copy from before the second region resumed without a witness

A tester's lead, reproduced on a local cluster by the model that fixed it.

**Symptom.** The home's disks were copied, a second region was added, and a key was overwritten. After the copy was
restored, all shards resumed unaided and served the old version. `status` had no warning.

**Cause.** The restored map had one region, which needs no witness. The other region's heartbeats named a newer map, but
the home nodes had no address to fetch it from, unless their `peers.yaml` was current. Even then the fetch raced the resume.

**Fix.** A node says in its heartbeat response that it does not know the caller, which then sends its signed map to three
index nodes of that region. With a map of one region, a resume first waits 4 s for that.

**Still open.** If no later region reaches the home in that time, the shards resume, because the home is then in the
state of a single-region cluster after a power cut. Waiting for every node in `peers.yaml` was rejected: a region that
was generated but never started would block that recovery.

**Tests.** `LaterRegionsTest`, with an expected failure for the open case.

**Cost.** A single-region cluster resumes 4 s later. One call and one field, from feature version 3.
