# A remote read could stay unanswered for minutes

Found by an independent tester, a model that wrote none of the code.

**Symptom.** On a loaded machine, during partitions or heavy copying, a GET of another region's bytes had no answer within the client's 90 s.

**Cause.** Each step of a read had a timeout, but their sum had none: 60 s for the cache node, then 40 s in the link's queue and 60 s per replica for the direct read, and all of that again for a second location or a moved extent. Only a silent region or failed probes ended a read early. Probes and heartbeats are not paced, so they succeed while reads make no progress.

In virtual time, with nodes that answer probes but no reads, a read failed after 121 s. Two runs of the tester's workload on two starved cores, with slow links, had waits of up to 60 s, but none of 90 s. So this cause is shown to exist, but not that it was the tester's.

**Fix.** `FragmentStream` fails a consumer that has waited 55 s for one chunk. That covers downloads, copies and relays. The client gets a 503, or a closed connection after the status.

**Test.** `ReadAndCopyTest.failsReadBeforeClientTimeoutIfLiveNodesSendNoBytes`.

**Cost.** One timer per awaited chunk. A client with a longer timeout no longer receives bytes that come after a pause of over 55 s.
