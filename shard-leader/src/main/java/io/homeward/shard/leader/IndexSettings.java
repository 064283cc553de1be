package io.homeward.shard.leader;

import java.time.Duration;

/**
 * The settings of an index node.
 *
 * @param multipartExpiry how long after its creation an unfinished multipart upload is aborted, and
 *     how long the completion of a finished one can be repeated
 * @param maxChangeLogBytes the bytes of undelivered changes in one shard, above which the
 *     subscriber with the most is detached
 */
public record IndexSettings(Duration multipartExpiry, long maxChangeLogBytes) {
  public static final IndexSettings DEFAULTS = new IndexSettings(Duration.ofDays(7), 1L << 30);

  public IndexSettings {
    if (multipartExpiry.compareTo(Duration.ofSeconds(1)) < 0) {
      throw new IllegalArgumentException(
          "multipartExpiry=%s must be at least 1 s".formatted(multipartExpiry));
    }
    if (maxChangeLogBytes <= 0) {
      throw new IllegalArgumentException(
          "maxChangeLogBytes=%d must be positive".formatted(maxChangeLogBytes));
    }
  }
}
