# Tools said what was not so

Found by independent testers, models that wrote none of the code.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a forced resume that lost uploads, `lost-keys` printed nothing. | A lost commit leaves no row. | It names the resumed groups on standard error, and says what it cannot list. Exit code 1 was rejected: a resume stays in the term for good, so the command would never succeed again. | `LostKeysCommandTest`, `LostCommitsIT` |
| `bench record` printed "Saved 1042 operations" when all had failed. `check` would have passed that history. | Neither looked at the outcomes. | Both print them, and fail without one successful write. | `FailedHistoryTest` |
| All failed with `DecoderException` on an HTTPS deployment. | With `--dir`, both `ca.crt` and `--ca-certificate` were ignored. | They are used, and a failed handshake names its cause. | `DeploymentIT` |
| The demo said "cancelled" for a stored video after a double click. | Cancel appears where Upload was. And a browser cannot recall a request that has left. | The second click is ignored. A cancelled or failed upload says that it may be stored. | `checkDoubleClickAtPhoneWidth` |
| "Oldest pending" showed 50 s for 35 s. | It counted from an extent's first append, also if those bytes were deleted, or were home while the writer's reports had ended. The tester's own steps are not known; both cases give such figures. | Storage nodes remember when recent bytes arrived, and the shard names the first pending offset. That replaces the leader's estimate from reports, which a partition stops. | `LossReportTest.countsThePendingAgeFromTheFirstLiveByte`, `StreamTest.pendingAgeOmitsTheBytesThatAreHomeAlsoAfterTheReportsEnd` |
| The guarantees began with "never a wrong answer", and listed exceptions later. | | They begin with the fault model. | |

**Independent check.** A tester, a model, found that `lost-keys` gives its notice after a restore of the home and after a resume of the map
without its majority, and fails while the shards wait for consent. `bench record` and `check` worked over HTTPS. But `bench record` never ended if
`--ca-certificate` named a file without a certificate, because the exception left a connection's listener. The file is now parsed at the start
(`FailedHistoryTest`). Ten copy ranges around an object's end gave the expected codes. The console was not checked.
