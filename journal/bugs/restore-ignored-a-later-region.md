# A copy from before the second region resumed without a witness

A tester's lead, reproduced on a local cluster by the model that fixed it.

**Symptom.** The home's disks were copied, a second region was added, and a key was overwritten. After the copy was
restored, all shards resumed unaided and served the old version. `status` had no warning.

**Cause.** The restored map had one region, which needs no witness. The other region's heartbeats named a newer map, but
the home nodes had no address to fetch it from, unless their `peers.yaml` was current. Even then the fetch raced the resume.

**Fix.** A node says in its heartbeat response that it does not know the caller, which then sends its signed map to three
index nodes of that region. With a map of one region, a resume first waits 4 s for that.

**What cannot be fixed.** If no later region reaches the home in that time, the shards resume. The copy was taken before
anything named that region, and no message arrives from it. So the home's disks and messages are those of a
single-region cluster after a power cut, which must recover unaided.

Waiting until a second region appears was built. `aHomeWithoutALaterRegionStopsWaitingAfterAPowerCut` then failed, because
such a cluster never resumed. Any finite wait fails for a longer partition. Waiting for every node in `peers.yaml` was not
built: the home's file need not name the later region, and one that was generated but never started would block the recovery.

**Tests.** `RegionDiscoveryTest`, with an expected failure for the open case.

**Cost.** A single-region cluster resumes 4 s later. One call and one field, from feature version 3.
