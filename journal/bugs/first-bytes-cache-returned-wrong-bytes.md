# A range read returned wrong bytes after a failover

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A viewer read a range across two parts of a plaintext object while the new primary was copying
it, and again later. 30 of 336 reads had wrong bytes in the second part.

**Cause.** A gateway validated its cached first bytes by the version and the first fragment. The copy gives a part new
fragments and a secret under the same version, so the gateway decrypted cached plaintext.

**Fix.** An entry holds all the fragments that its bytes cover, and is used only if they are equal. One that differs is
evicted, since its version would keep the index from attaching bytes. The other caches of bytes are keyed by extent
and offset.

**Cost.** An entry holds at most 1 MiB.

**Tests.** `ReadAndCopyTest.discardsFirstBytesOnceALaterFragmentOfTheirVersionIsReplaced`.
