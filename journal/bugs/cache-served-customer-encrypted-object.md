# A shared cache served an SSE-C object without its key

Found by an independent test, by a model that wrote none of the code.

**How it showed.** After one unsigned GET with the key through the manual's nginx block, everyone got the plaintext.

**Cause.** The response did not name the key's header in `Vary`, and the recipe did not bypass its cache for it.

**Fix.** Both do now, so nginx stores no such plaintext, and other caches keep it apart by key.

**Tests.** `ReadTest.aSharedCacheKeepsAnObjectApartByItsCustomerKey`.
