package io.homeward.shard.leader;

import java.time.Duration;

/**
 * The settings of an index node.
 *
 * @param multipartExpiry how long after its creation an unfinished multipart upload is aborted, and
 *     how long the completion of a finished one can be repeated
 */
public record IndexSettings(Duration multipartExpiry) {
  public static final IndexSettings DEFAULTS = new IndexSettings(Duration.ofDays(7));

  public IndexSettings {
    if (multipartExpiry.compareTo(Duration.ofSeconds(1)) < 0) {
      throw new IllegalArgumentException(
          "multipartExpiry=%s must be at least 1 s".formatted(multipartExpiry));
    }
  }
}
