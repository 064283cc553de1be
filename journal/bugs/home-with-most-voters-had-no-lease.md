# A home with most of the map's voters kept serving after its removal

**Found by** the authors, as a limit without a test. A simulation test then showed that such a home serves without end in isolation.

**How it showed.** After the loss of one of three homes, another has three voters. If it is cut off, `force-resume --without-majority` gives the rest a map, with which they can remove it.

**Cause.** A home without which the map has no quorum counted as not removable, and needed no lease.

**Fix.** It needs one if the voters have ever spread, and at least two other regions remain whose removal has not begun. Exempting only a home with all five voters would not do: one with three takes the other two
during the partition, while their former holders still count themselves as voters.

**Cost.** Such a home stops 9 minutes after it has lost all other regions, as it would have with two voters. It serves again once the operator begins to remove all but one of them.

**What remains.** With only two regions left, the home with most voters must outlast the other, since a standby's outage never stops its primary. The other must be able to resume the map and remove a destroyed home.
Neither can tell a partition from a destruction, so [no fix keeps both](../decisions/home-lease.md#why-two-removed-regions-cannot-be-stopped).

**Tests.** `HomeLeaseTest.stopsAHomeThatHadMostVotersBeforeAForcedResumeElsewhere`. `stopsAHomeWithMostVotersThatTheOnlyOtherRegionCanRemove` is the expected failure, and
`aHomeWithMostVotersOutlastsTheOnlyOtherRegion` demands the opposite for the same messages.
