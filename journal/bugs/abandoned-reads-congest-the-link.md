# Abandoned reads congested the link

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a minute of remote downloads at 2.5 times the link's rate, 0 of 50 succeeded at half its rate. Another key's thumbnails and listings failed too, and nothing got `SlowDown`.

**Cause.** Nothing limited the bytes requested from a region. The responses for closed streams stayed queued at the source, and a read that timed out was repeated at another replica.

**Fix.** A cache node passes its misses through a `LinkQueue`, as does a gateway that reads directly. A closed stream cancels its queued reads. Before a download's status, the gateway asks the cache node whether the flow is backlogged. [Overload](../../docs/overload.md#links-between-regions) has the rules. The queue is at the cache node because only that node knows which bytes need the link.

**Tried.**

- Counting a flow's requests at each cache node. Requests with a credit filled some nodes while the others kept admitting, and 98 of 100 downloads of a burst were admitted. The gateway counts them now.
- An initial window of 8 MiB cost a download of 40 MiB a third round trip.
- Suppressing hedges of late reads after a slow transfer changed nothing. They come before the first slow transfer ends, from each cache node's reserve of eight, and remain.

**Result.** On a local cluster with a 20 Mbps link, 80 downloads of the burst succeeded, which fills the link, and the other 107 got `SlowDown`. The slowest took 21 s. Of the 50 that followed at once, 48 succeeded and 2 got `SlowDown`. The other key's 160 requests took at most 1.2 s.

**Cost.** A remote download that its lookup does not cover makes one more call within its region. For 5 s after a slow transfer, a small remote download takes two round trips instead of one. A client with many connections can get `SlowDown` on a slow link where it used to wait. Two calls, two fields and a status are new at feature version 3.

**Tests.** `DownloadOverloadTest`, and `RemoteReadFailureTest.servesReadSoonAfterOverloadingClientsHaveClosed`.

**Without the fix.** With a `LinkQueue` that neither queues nor refuses, 4 of 20 downloads succeed after the
burst, and the other test's read does not end within 10 s.
