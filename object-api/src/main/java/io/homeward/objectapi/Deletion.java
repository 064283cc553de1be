package io.homeward.objectapi;

import io.homeward.protocol.object.WriteCondition;

/**
 * The deletion of one key, or of one of its versions.
 *
 * @param versionName the version or delete marker to remove permanently, or {@link
 *     VersionNames#CURRENT}
 * @param requiresUnversionedBucket whether to fail with {@code ACCESS_DENIED} if the bucket was
 *     ever versioned
 */
public record Deletion(
    String key, String versionName, boolean requiresUnversionedBucket, WriteCondition condition) {
  public Deletion(String key, WriteCondition condition) {
    this(key, VersionNames.CURRENT, /* requiresUnversionedBucket= */ false, condition);
  }
}
