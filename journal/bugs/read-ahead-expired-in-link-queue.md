# Expired read-ahead cut off downloads on a slow link

Found by an independent tester, a model that wrote none of the code.

**Symptom.** On a link of 20 Mbps, a single GET of an object with 280 MiB at home and 120 MiB pending was cut off after 42 s. A copy of such a multipart source got a 503. The [link's queue](abandoned-reads-congest-the-link.md) introduced this.

**Cause.** The stream's window grew on the local bytes, and was then requested from the link at once. Its last chunks waited in the queue for over 40 s, and their timeout failed the stream.

**Fix.** `FragmentStream` requests an expired read-ahead chunk once more when the consumer reaches it. It also returns to its initial window when it passes from local to remote bytes.

**Test.** `RemoteReadFailureTest.finishesStreamWhoseReadAheadTimesOutInTheLinkQueue` and `doesNotCarryLocalWindowOverToTheLink`.

**Cost.** Expired chunks are read one at a time. They never crossed the link, so no byte does twice.
