# The delete of an unknown version announced the removal of a live object

Found by an independent test by a model, whose checker compared events with a history of requests.

**Symptom.** In a bucket that was never versioned, a delete with a well-formed but unknown `versionId` got 204 and left the
object. The webhook still got `ObjectRemoved:Delete`, with the key's highest sequencer.

**Cause.** As in Amazon S3, the delete of a missing key causes an event. `ObjectTable.deleteObject` took a missing
version for a missing key.

**Fix.** That event needs a key without an object. The rule applies to writes of feature version 5, so that earlier
entries apply as they did. It costs nothing.

**Test.** `ChangeLogTest.deleteOfUnknownVersionAnnouncesNoRemovalOfLiveObject`.
