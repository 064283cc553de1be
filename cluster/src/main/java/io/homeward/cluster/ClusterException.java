package io.homeward.cluster;

/** A read or change of the cluster map that did not succeed. */
public final class ClusterException extends RuntimeException {
  /** Why it failed. Only {@link #UNAVAILABLE} is retryable. */
  public enum Reason {
    /** The map group or a shard did not answer. A change may have been applied, or may still be. */
    UNAVAILABLE,
    /** The bucket, key, node or region does not exist. */
    NOT_FOUND,
    ALREADY_EXISTS,
    BUCKET_NOT_EMPTY,
    /** The bucket's public access block forbids the change. */
    ACCESS_DENIED,
    /** An argument is invalid, such as a home region without index nodes. */
    INVALID_ARGUMENT,
    /** The map already holds the maximum number of buckets or keys. */
    LIMIT_EXCEEDED
  }

  private final Reason reason;

  public ClusterException(Reason reason, String message) {
    super(message, null, false, false);
    this.reason = reason;
  }

  public Reason getReason() {
    return reason;
  }
}
