# The ETag of an SSE-C object revealed the plaintext's MD5

Found by an independent test by a model.

**Symptom.** Listings and events need no customer's key, so anyone who could list the bucket could confirm a guess at such an object's content. Amazon's ETag is no MD5 there.

**Cause.** Every upload stored its MD5 as the ETag.

**Fix.** From feature version 5 on, an object or part under a customer's key stores the HMAC of its MD5 under that key. A random value was rejected,
since the repetition of a part would then change its ETag. A copy no longer takes such a source's ETag for its MD5.

**Cost.** A distant copy of an SSE-C object reads the source once more, for its digest. Existing objects keep their ETags until they are copied.

**Tests.** `ContentKeyUseTest.theEntityTagUnderACustomerKeyDependsOnThatKey` and `EncryptionIT.customerKeyCoversPartsAndCopiesAndReachesNoDisk`.
