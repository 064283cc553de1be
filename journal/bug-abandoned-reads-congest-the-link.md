# Abandoned reads congest the link (open)

Found by an independent tester, a model that wrote none of the code.

**Symptom.** After a minute of remote downloads at 2.5 times the link's rate, 0 of 50 succeeded at half its rate. Another key's thumbnails and listings failed too, and nothing got `SlowDown`.

**Cause.** Closing a `FragmentStream` does not cancel its calls, so their responses stay queued at the source. A read that times out is repeated at another replica. Nothing limits the bytes requested from a region.

**Status.** No fix has been tried. It needs a limit on the bytes in flight per source region, a queue at the reader that closed streams leave, and `SlowDown` when that queue is long.

**Test.** `RemoteReadFailureTest.servesReadSoonAfterOverloadingClientsHaveClosed` is an expected failure.
