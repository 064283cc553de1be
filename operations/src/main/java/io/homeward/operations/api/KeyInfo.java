package io.homeward.operations.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An access key.
 *
 * @param secretKey present only in the answer to the key's creation
 * @param revokeAt for a rotated key, an ISO 8601 time like {@code createdAt}
 * @param unconfirmedBy in the answer to a rotation, the shards and nodes that did not confirm the
 *     old key's expiry
 * @param warnings in the answer to the key's creation, the scopes that may be mistakes
 */
public record KeyInfo(
    String accessKey,
    @Nullable String secretKey,
    boolean isAdmin,
    boolean isMonitoring,
    List<Scope> scopes,
    String description,
    String createdAt,
    @Nullable String revokeAt,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> unconfirmedBy,
    @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<String> warnings) {

  /**
   * Permits {@code actions} on the keys that start with {@code prefix}.
   *
   * @param bucket a name, or "*" for every bucket
   * @param actions of read, write, delete, list, manage and delete-version
   */
  public record Scope(String bucket, String prefix, List<String> actions) {}

  @Override
  public String toString() {
    return "KeyInfo[" + accessKey + "]";
  }
}
