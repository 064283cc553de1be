# A missing master key gave a 400 or a cut body instead of a 503

Two independent reviews by models found these from the code, and unit tests reproduced them.

| Symptom | Cause | Fix |
|---|---|---|
| A completion through a gateway without a part's key got `InvalidPart`. Clients do not retry that, and abort the upload. | The shard used the status of a client's mistake. | It has its own status, which gives 503. |
| A read got 200 and a cut body if only a part beyond its first 8,192 fragments needed the key. | Only the first page of the fragment list was checked. | Every page is checked as it arrives, which is before the response starts. |

**Cost.** None.

**Tests.** `MissingMasterKeyTest`, `EncryptionIT.rotatesTheMasterKey`, and `ContentKeyUseTest.refusesAReadWhoseLastPageNeedsAMissingMasterKey`.
