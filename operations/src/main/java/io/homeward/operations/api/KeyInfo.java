package io.homeward.operations.api;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An access key.
 *
 * @param secretKey present only in the answer to the key's creation
 * @param revokeAt for a rotated key, an ISO 8601 time like {@code createdAt}
 */
public record KeyInfo(
    String accessKey,
    @Nullable String secretKey,
    boolean isAdmin,
    List<Scope> scopes,
    String description,
    String createdAt,
    @Nullable String revokeAt) {

  /**
   * Permits {@code actions} on the keys that start with {@code prefix}.
   *
   * @param bucket a name, or "*" for every bucket
   * @param actions of read, write, delete, list and manage
   */
  public record Scope(String bucket, String prefix, List<String> actions) {}

  @Override
  public String toString() {
    return "KeyInfo[" + accessKey + "]";
  }
}
