# Other gateways ignored a bucket's new encryption setting and rules

Found by two independent tests by models.

**Symptom.** Right after PutBucketEncryption had succeeded, uploads through another region were stored in plaintext
(6 of 6, with `encryption.by_default=false`) or with a blocked customer key (6 of 6). Right after a bucket's first
notification rule, 29 of 30 events named no access key, address or request id.

**Cause.** A gateway applied both settings from its own map when the request entered. A change of settings fences only
the bucket's policy, so the shard accepted a key's write under the older map.

**Fix.** From feature version 5 the shard compares a write with its logged settings (`WriteSettings`). If the write's map
lacks them and they would change it, the answer is `STALE_MAP`. The gateway evaluates the settings for each attempt: it
adds the requester, refuses the customer key, or encrypts the stored plaintext through `UploadMover`. The reverse
mistake is fixed too: a gateway has a shard confirm its map before it refuses a customer key.

Refusing every write with an older map would be simpler, but any change of a bucket's settings would then make
its writes depend on the map's leader. Always sending the requester would add to every log entry.

**Cost.** Three bytes in each write's entry. A write in that window takes a refresh of the map and a second commit, and
plaintext is stored twice. So is a plaintext upload that began before the change and ends after it. Parts that were
committed earlier stay plaintext.

**Tests.** `LateSettingsSimulationTest`, `ChangeLogTest.refusesDeleteWithoutRequesterWhoseMapLacksTheRules` and
`UploadValidationTest.refusesCustomerKeyOnlyWhileTheCurrentMapBlocksIt`.
