package io.homeward.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.index.ChangeCause;
import io.homeward.protocol.index.CommandResult;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.DeleteResult;
import io.homeward.protocol.index.ExpireObjects;
import io.homeward.protocol.index.Expiry;
import io.homeward.protocol.index.ExpiryKind;
import io.homeward.protocol.index.ExpiryProgress;
import io.homeward.protocol.index.IndexStatus;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.object.ObjectInfo;
import io.homeward.protocol.object.Tag;
import java.util.Objects;

/**
 * Applies the expiries that a leader's {@link ExpiryScanner} has found. Writes may have followed
 * the scan, so each takes effect only if the key is still as the rule saw it.
 */
final class Expiries {
  private final Fences fences;
  private final BucketSettingsTable settings;
  private final ObjectTable objects;
  private final UploadTable uploads;

  Expiries(Fences fences, BucketSettingsTable settings, ObjectTable objects, UploadTable uploads) {
    this.fences = fences;
    this.settings = settings;
    this.objects = objects;
    this.uploads = uploads;
  }

  CommandResult expireObjects(KeyValueBatch batch, long nowMillis, ExpireObjects command) {
    long bucketId = command.getBucketId();
    // A resuming shard may have lost the command that removed the rules.
    if (fences.isResuming()
        || fences.isBucketClosed(bucketId)
        || fences.isBucketFenced(bucketId)
        || settings.getSettings(batch, bucketId).getGeneration()
            != command.getSettingsGeneration()) {
      return CommandResult.newBuilder()
          .setStatus(IndexStatus.INDEX_STATUS_PRECONDITION_FAILED)
          .build();
    }
    var time =
        new WriteTime(nowMillis, /* tracksDates= */ true)
            .withCause(ChangeCause.CHANGE_CAUSE_EXPIRY);
    int expiredCount = 0;
    for (Expiry expiry : command.getExpiriesList()) {
      expiredCount += applyExpiry(batch, time, bucketId, expiry) ? 1 : 0;
    }
    batch.put(createProgressKey(bucketId), command.getProgress().toByteArray());
    return CommandResult.newBuilder().setExpiredCount(expiredCount).build();
  }

  static ExpiryProgress readProgress(KeyValueReader store, long bucketId) {
    return Objects.requireNonNullElse(
        Rows.findRow(store, ExpiryProgress.parser(), createProgressKey(bucketId)),
        ExpiryProgress.getDefaultInstance());
  }

  /** Restarts the scan. A deleted bucket needs this too, because a cursor holds a key's name. */
  static void deleteProgress(KeyValueBatch batch, long bucketId) {
    batch.delete(createProgressKey(bucketId));
  }

  /** The result is logged, so this function must never change. */
  static long computeTagsFingerprint(ObjectInfo info) {
    if (info.getMetadata().getTagsCount() == 0) {
      return 0;
    }
    Hasher hasher = Hashing.farmHashFingerprint64().newHasher();
    for (Tag tag : info.getMetadata().getTagsList()) {
      hasher.putString(tag.getKey() + '\0' + tag.getValue() + '\0', UTF_8);
    }
    return hasher.hash().asLong();
  }

  private boolean applyExpiry(KeyValueBatch batch, WriteTime time, long bucketId, Expiry expiry) {
    if (expiry.getKind() == ExpiryKind.EXPIRY_KIND_UPLOAD) {
      return uploads.abortIfOpen(batch, expiry.getUploadId());
    }
    KeyRows key = objects.readKey(batch, bucketId, expiry.getKey());
    ObjectRow row =
        expiry.getKind() == ExpiryKind.EXPIRY_KIND_CURRENT
            ? key.findCurrent()
            : key.findByNumber(expiry.getVersion());
    if (row == null || !isUnchanged(key, row, expiry)) {
      return false;
    }
    BucketSettings bucket = settings.getSettings(batch, bucketId);
    // The marker is not alone if the former primary has a version below it.
    if (expiry.getKind() == ExpiryKind.EXPIRY_KIND_LONE_MARKER
        && DeletionTombstones.needsTombstones(bucket)) {
      return false;
    }
    if (expiry.getKind() != ExpiryKind.EXPIRY_KIND_CURRENT
        || !BucketSettingsTable.isVersioned(bucket)) {
      DeletionTombstones.recordExpiry(batch, bucketId, bucket, expiry.getKey(), row.getInfo());
    }
    if (expiry.getKind() == ExpiryKind.EXPIRY_KIND_CURRENT) {
      objects.deleteObject(
          batch, time, key, DeleteObject.getDefaultInstance(), DeleteResult.newBuilder());
    } else {
      objects.destroyVersion(batch, time, key, row);
    }
    return true;
  }

  private static boolean isUnchanged(KeyRows key, ObjectRow row, Expiry expiry) {
    ObjectInfo info = row.getInfo();
    return info.getVersion() == expiry.getVersion()
        && info.getSupersededMillis() == expiry.getSupersededMillis()
        && computeTagsFingerprint(info) == expiry.getTagsFingerprint()
        && switch (expiry.getKind()) {
          case EXPIRY_KIND_CURRENT -> true;
          case EXPIRY_KIND_NONCURRENT ->
              !key.isNewest(row)
                  && expiry.getRetainedVersionsList().stream()
                      .map(key::findByNumber)
                      .allMatch(retained -> retained != null && !key.isNewest(retained));
          // Removing a marker above another version would bring that one back.
          case EXPIRY_KIND_LONE_MARKER -> key.isNewest(row) && key.findPredecessor(row) == null;
          case EXPIRY_KIND_UPLOAD, UNRECOGNIZED -> false;
        };
  }

  private static byte[] createProgressKey(long bucketId) {
    return RowKeys.createKey(RowKeys.EXPIRY_PROGRESS, bucketId);
  }
}
