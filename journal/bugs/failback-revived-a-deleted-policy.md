# A failback revived a deleted policy

**Found by** an independent test by a model, on processes of 0.4.0.

**How it showed.** While a region was cut off, a bucket failed over, lost its public policy and failed back. When the partition ended, that region served about 20 anonymous reads of a private object.

**Cause.** The withdrawal named the id of the copy that was the primary then, and only that home had to log it. The outdated gateway sent the other id to the other home, where both were valid again.

**Fix.** A primary refuses every map from before its promotion. The limit is part of the settings that open it, so it covers every withdrawal that the home has missed as a standby, of CORS and keys too.
Using one principal for both ids would have left the time between the opening and the logging of the withdrawal, or made a change of policy wait for the standby.

**Cost.** None measured: a gateway learns the new id only from such a map. It needs feature version 5.

**Test.** `FailoverHistorySimulationTest.refusesAMapFromBeforeAFailback`.
