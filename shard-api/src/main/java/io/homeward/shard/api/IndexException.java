package io.homeward.shard.api;

import io.homeward.protocol.index.IndexStatus;

/** An index request that ended with a status other than OK. The message is fit for a client. */
public final class IndexException extends RuntimeException {
  private final IndexStatus status;
  private final String description;
  private final boolean isRepairing;

  public IndexException(IndexStatus status, String description) {
    this(status, description, /* isRepairing= */ false);
  }

  public IndexException(IndexStatus status, String description, boolean isRepairing) {
    super(description, null, false, false);
    this.isRepairing = isRepairing;
    this.status = status;
    this.description = description;
  }

  /** Throws unless {@code status} is OK. */
  public static void checkStatus(IndexStatus status, String description) {
    if (status != IndexStatus.INDEX_STATUS_OK) {
      throw new IndexException(status, description);
    }
  }

  public IndexStatus getStatus() {
    return status;
  }

  /** Returns whether a write was refused as not durable while its bytes are being repaired. */
  public boolean isRepairing() {
    return isRepairing;
  }

  /** Returns the message, which is never null. */
  public String getDescription() {
    return description;
  }

  public static IndexException createShardTimeout(int shardId) {
    return new IndexException(
        IndexStatus.INDEX_STATUS_UNAVAILABLE,
        "Index shard %d in the home region did not answer in time".formatted(shardId));
  }
}
