# A copy onto its own key undid a tag change, or an upload

Found by an independent test, by a model that wrote none of the code.

**How it showed.** A metadata update by CopyObject raced with PutObjectTagging. Both succeeded, the old
tags remained for 18 of 20 keys, and a lifecycle rule then deleted those objects. In a suspended bucket, a
restore of the noncurrent version `null` destroyed a concurrent upload for 8 of 8 keys.

**Cause.** The commit's condition covered less than the copy had read. It named the current version's
number, which a tag change keeps, and nothing at all for a noncurrent source. But the id `null` selects
other bytes after the next write.

**Fix.** `WriteCondition.required_source` names the version that was read, current or not, with its tags if the
copy takes them. Its own status, `SOURCE_CHANGED`, tells it from the client's failed condition, and the
copy starts again. It carries the tags themselves, since a fingerprint could collide.

**Every read that precedes a write.**

| Write | Reads | Its condition |
|---|---|---|
| Copy onto its own key | Bytes, metadata, tags | The version's number and tags; for a current source without a numbered id, that it is current |
| Copy from another key; part copy | The same | None. The write does not replace its source, so no change of the source is undone. |
| Expiry | Number, tags, successor's date, retained versions, rules | All of them (`Expiries.isUnchanged`) |
| The standby's copy of bytes | The awaited row | Its number, which is never reused |
| `undelete` | See [its own entry](undelete-reported-wrong-outcomes.md) | |

The first fix left out numbered sources, as restores. A second independent test showed that such a copy of the current version still
undid tag changes, and revived a version that was deleted by its id.

**Cost.** Such a copy's commit carries up to ten tags twice. It needs feature version 5.

**Tests.** `CopyRaceTest.keepsTagsThatChangeDuringTheCopy`, and `VersioningTest.refusesACopyWhose…` for both cases.
