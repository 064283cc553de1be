# ListParts revealed the plaintext's checksum of an SSE-C part

Found by an independent tester, a model that wrote none of the code.

**Symptom.** Without the customer's key, or with another, ListParts gave each part's SHA-256, which confirms a guess at the content. A completion without the key gave the object's checksum.

**Cause.** Only the reads of objects checked the key before they named a checksum.

**Fix.** Both responses omit the checksums unless the request has the upload's key, and ListParts refuses another key. Amazon's API model says that both
requests need the key if the upload has a checksum algorithm. Refusing them without it would break programs that follow the released behavior.

**Cost.** A program that takes the parts' checksums from ListParts must send the key.

**What remains.** The index stores these checksums unencrypted, as docs/security.md says. The completion of an upload combines and compares them without the key,
so encrypting them needs the key there, and a new stored format. For the same reason, a caller with `write` can test a guess by a completion that names a part's checksum.

**Test.** `MultipartChecksumTest.revealsChecksumsUnderACustomerKeyOnlyToItsHolder`.
