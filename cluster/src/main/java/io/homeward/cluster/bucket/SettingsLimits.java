package io.homeward.cluster.bucket;

import static io.homeward.cluster.map.MapEntries.require;

import io.homeward.cluster.ClusterException.Reason;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;

/**
 * Bounds the tags, lifecycle rules and other documents in the buckets' settings, so that half of
 * the map's 4 MiB remains for buckets and access keys.
 */
final class SettingsLimits {
  private static final int MAX_BUCKET_BYTES = 128 << 10;
  private static final int MAX_TOTAL_BYTES = 2 << 20;

  /** Settings without a document, such as versioning or a public access block, always fit. */
  private static final int EXEMPT_BYTES = 32;

  private SettingsLimits() {}

  /** Refuses {@code changed} if it grows past a limit. {@code map} still has {@code original}. */
  static void checkGrowth(
      ClusterMapOrBuilder map, BucketSettings original, BucketSettings changed) {
    int changedBytes = countDocumentBytes(changed);
    int addedBytes = changedBytes - countDocumentBytes(original);
    if (addedBytes <= 0 || changedBytes <= EXEMPT_BYTES) {
      return;
    }
    require(
        changedBytes <= MAX_BUCKET_BYTES,
        Reason.LIMIT_EXCEEDED,
        "The tags and rules of a bucket may take at most %d bytes, not %d"
            .formatted(MAX_BUCKET_BYTES, changedBytes));
    long totalBytes =
        addedBytes
            + map.getBucketsList().stream()
                .mapToLong(bucket -> countDocumentBytes(bucket.getSettings()))
                .sum();
    require(
        totalBytes <= MAX_TOTAL_BYTES,
        Reason.LIMIT_EXCEEDED,
        "The tags and rules of all buckets may take at most %d bytes, not %d"
            .formatted(MAX_TOTAL_BYTES, totalBytes));
  }

  private static int countDocumentBytes(BucketSettings settings) {
    return settings.toBuilder().clearGeneration().clearVersioning().build().getSerializedSize();
  }
}
