# A copy failed with the relay that computed its digests

Found by a model in the code, and shown in virtual time.

**Symptom.** A copy of a range or a multipart source in another region got a 503 if one gateway of that region died. After a power loss, the 503 took at least 30 s.

**Cause.** `CopyService` called one random relay for the digests, once.

**Fix.** If the call gets no answer, or the relay is reported down, another relay is called, up to three in all.

**Test.** `ReadAndCopyTest.computesDigestsOnAnotherRelayIfTheFirstFails`.

**Cost.** The next relay reads the source from its start.
