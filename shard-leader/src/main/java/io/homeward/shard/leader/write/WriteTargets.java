package io.homeward.shard.leader.write;

import io.homeward.protocol.index.DeleteObject;
import io.homeward.protocol.index.Write;

/**
 * Hashes what a write replaces: keys with their versions and tags, an upload, or one of its parts.
 * Two targets with the same hash only cost a round trip.
 */
final class WriteTargets {
  private static final long[] NONE = {};
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private WriteTargets() {}

  /** A put of a standby's awaited bytes has no client, and changes no version. */
  static long[] hashTargets(Write write) {
    long bucketId = write.getBucketId();
    return switch (write.getMutationCase()) {
      case PUT_OBJECT ->
          write.getPutObject().getAwaitedNumber() == 0
              ? new long[] {hashName(bucketId, write.getPutObject().getKey())}
              : NONE;
      case PUT_TAGS -> new long[] {hashName(bucketId, write.getPutTags().getKey())};
      case COMPLETE_UPLOAD ->
          new long[] {
            hashName(bucketId, write.getCompleteUpload().getKey()),
            hashName(bucketId, write.getCompleteUpload().getCompletion().getUploadId())
          };
      case ABORT_UPLOAD -> new long[] {hashName(bucketId, write.getAbortUpload().getUploadId())};
      case DELETE_OBJECTS ->
          write.getDeleteObjects().getObjectsList().stream()
              .map(DeleteObject::getKey)
              .mapToLong(key -> hashName(bucketId, key))
              .distinct()
              .toArray();
      case PUT_PART ->
          new long[] {
            mixBits(
                hashName(bucketId, write.getPutPart().getUploadId()),
                write.getPutPart().getPart().getPartNumber())
          };
      case CREATE_UPLOAD, IS_NOT_DURABLE, MUTATION_NOT_SET -> NONE;
    };
  }

  /**
   * Hashes the upload of a part. A part is ordered against that upload's completion and abort, but
   * not against its other parts.
   */
  static long[] hashSharedTargets(Write write) {
    return write.hasPutPart()
        ? new long[] {hashName(write.getBucketId(), write.getPutPart().getUploadId())}
        : NONE;
  }

  /** {@link String#hashCode} is equal for many names that differ only in two adjacent letters. */
  private static long hashName(long bucketId, String name) {
    long hash = mixBits(0, bucketId);
    for (int index = 0; index < name.length(); index++) {
      hash = mixBits(hash, name.charAt(index));
    }
    return hash;
  }

  private static long mixBits(long hash, long value) {
    long product = (hash ^ value) * MULTIPLIER;
    return product ^ (product >>> Integer.SIZE);
  }
}
