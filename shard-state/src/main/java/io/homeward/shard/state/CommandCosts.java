package io.homeward.shard.state;

import io.homeward.consensus.store.KeyValueReader;
import io.homeward.protocol.index.Command;
import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.Expiry;
import io.homeward.protocol.index.ExpiryKind;
import io.homeward.protocol.index.ObjectRow;
import io.homeward.protocol.index.PurgeObjects;
import io.homeward.protocol.index.PurgedVersion;
import io.homeward.protocol.index.Write;
import java.util.function.LongToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Estimates the rows that a command changes beyond those that its size implies: one per key and
 * subscriber, and those of the parts and fragments that it destroys.
 */
record CommandCosts(KeyValueReader store, LongToIntFunction countSubscribers) {
  long estimateRowCount(Command command) {
    return switch (command.getKindCase()) {
      case WRITE -> estimateWrite(command.getWrite(), command.getIsNewKey());
      case EXPIRE_UPLOAD_NUMBER -> estimateUpload(command.getExpireUploadNumber());
      case PURGE_OBJECTS -> estimatePurge(command.getPurgeObjects());
      case EXPIRE_OBJECTS ->
          command.getExpireObjects().getExpiriesList().stream()
              .mapToLong(expiry -> estimateExpiry(command.getExpireObjects().getBucketId(), expiry))
              .sum();
      default -> 0;
    };
  }

  private long estimateWrite(Write write, boolean isNewKey) {
    long bucketId = write.getBucketId();
    return switch (write.getMutationCase()) {
      case PUT_OBJECT ->
          estimateChange(
              bucketId,
              isNewKey ? null : readKey(bucketId, write.getPutObject().getKey()).findCurrent());
      case DELETE_OBJECTS ->
          write.getDeleteObjects().getObjectsList().stream()
              .mapToLong(delete -> estimateDelete(bucketId, delete))
              .sum();
      case PUT_TAGS -> estimateChange(bucketId, null);
      case COMPLETE_UPLOAD ->
          estimateUpload(write.getCompleteUpload().getCompletion().getUploadId())
              + estimateChange(
                  bucketId, readKey(bucketId, write.getCompleteUpload().getKey()).findCurrent());
      case ABORT_UPLOAD -> estimateUpload(write.getAbortUpload().getUploadId());
      default -> 0;
    };
  }

  private long estimateDelete(long bucketId, DeleteObject delete) {
    KeyRows key = readKey(bucketId, delete.getKey());
    return estimateChange(
        bucketId, delete.hasVersionId() ? key.findById(delete.getVersionId()) : key.findCurrent());
  }

  private long estimateExpiry(long bucketId, Expiry expiry) {
    return expiry.getKind() == ExpiryKind.EXPIRY_KIND_UPLOAD
        ? estimateUpload(expiry.getUploadId())
        : estimateChange(
            bucketId, readKey(bucketId, expiry.getKey()).findByNumber(expiry.getVersion()));
  }

  private long estimatePurge(PurgeObjects purge) {
    long bucketId = purge.getBucketId();
    long rowCount = 0;
    for (PurgedVersion version : purge.getVersionsList()) {
      rowCount +=
          estimateChange(
              bucketId, readKey(bucketId, version.getKey()).findByNumber(version.getVersion()));
    }
    for (String key : purge.getKeysList()) {
      rowCount += estimateChange(bucketId, readKey(bucketId, key).findCurrent());
    }
    return rowCount;
  }

  /** All segments of a version but the last have about as many fragments as its first. */
  private long estimateChange(long bucketId, @Nullable ObjectRow destroyed) {
    long segmentCount = destroyed == null ? 0 : destroyed.getSegmentCount();
    long rowsPerSegment =
        destroyed == null || segmentCount == 0
            ? 0
            : 1 + ObjectTable.getSegment(store, destroyed, 0).getFragmentsCount();
    return countSubscribers.applyAsInt(bucketId) + segmentCount * rowsPerSegment;
  }

  private long estimateUpload(String uploadId) {
    return estimateUpload(UploadTable.parseUploadId(uploadId));
  }

  private long estimateUpload(long number) {
    return UploadTable.readParts(store, number).values().stream()
        .mapToLong(part -> 1 + part.getFragmentsCount())
        .sum();
  }

  private KeyRows readKey(long bucketId, String key) {
    return KeyRows.read(store, bucketId, key);
  }
}
