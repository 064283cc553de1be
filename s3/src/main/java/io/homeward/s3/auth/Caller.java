package io.homeward.s3.auth;

import io.homeward.protocol.cluster.AccessKey;
import io.homeward.protocol.cluster.Action;
import io.homeward.protocol.cluster.Grant;
import org.jspecify.annotations.Nullable;

/**
 * The authenticated sender of a request.
 *
 * @param accessKey null for an anonymous request; the parent key of temporary credentials
 * @param session restricts the key further; only for temporary credentials
 * @param chunkVerifier continues the request's signature through its body; only for SigV4
 */
public record Caller(
    @Nullable AccessKey accessKey,
    @Nullable Session session,
    @Nullable ChunkVerifier chunkVerifier) {
  public static final Caller ANONYMOUS = new Caller(null, null, null);

  /** Returns whether the request's URL is signed with SigV2, which has no chunk signatures. */
  public boolean hasSignatureV2() {
    return accessKey != null && chunkVerifier == null;
  }

  /** Returns whether the caller may apply {@code action} to a key, or to all keys of a prefix. */
  public boolean isAllowed(Action action, String bucketName, String keyOrPrefix) {
    if (session != null && !session.allows(action, bucketName, keyOrPrefix)) {
      return false;
    }
    if (accessKey == null || accessKey.getIsAdmin()) {
      return accessKey != null;
    }
    for (Grant grant : accessKey.getGrantsList()) {
      if (coversBucket(grant, bucketName)
          && keyOrPrefix.startsWith(grant.getPrefix())
          && grantsAction(grant, action)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether temporary credentials that may read the object may not read its tags. */
  public boolean isDeniedTags(String bucketName, String key, boolean namesVersion) {
    PolicyAction action =
        namesVersion ? PolicyAction.GET_OBJECT_VERSION_TAGGING : PolicyAction.GET_OBJECT_TAGGING;
    return session != null && !session.policy().allows(action, bucketName, key);
  }

  /** Returns whether the caller has any grant in a bucket, and so may know that it exists. */
  public boolean canSeeBucket(String bucketName) {
    return accessKey != null
        && (session == null || session.policy().namesBucket(bucketName))
        && (accessKey.getIsAdmin()
            || accessKey.getGrantsList().stream()
                .anyMatch(grant -> coversBucket(grant, bucketName)));
  }

  /** Returns the id of the access key, or an empty string for an anonymous request. */
  public String getAccessKeyId() {
    return accessKey == null ? "" : accessKey.getId();
  }

  /** Omits the secret. */
  @Override
  public String toString() {
    if (accessKey == null) {
      return "An anonymous request";
    }
    return (session == null ? "The access key " : "A session of the access key ")
        + accessKey.getId();
  }

  /** {@code manage} applies only to whole buckets, so under a prefix it implies nothing. */
  private static boolean grantsAction(Grant grant, Action action) {
    return grant.getActionsList().contains(action)
        || (action == Action.ACTION_DELETE_VERSION
            && grant.getPrefix().isEmpty()
            && grant.getActionsList().contains(Action.ACTION_MANAGE));
  }

  private static boolean coversBucket(Grant grant, String bucketName) {
    return grant.getBucket().equals("*") || grant.getBucket().equals(bucketName);
  }
}
