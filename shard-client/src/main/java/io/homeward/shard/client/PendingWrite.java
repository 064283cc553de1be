package io.homeward.shard.client;

import java.util.concurrent.CompletableFuture;

/**
 * A write that hands extent ranges to the index.
 *
 * @param answer what to tell the client. It fails with {@code UNAVAILABLE} only once the write can
 *     no longer be ordered after a later one.
 * @param resolution who owns the ranges. It never fails. It completes before {@code answer}, except
 *     after {@code UNAVAILABLE}, when it waits for the shard or for the end of the session.
 */
public record PendingWrite<T>(
    CompletableFuture<T> answer, CompletableFuture<Resolution> resolution) {
  /** Who owns the ranges of a write. */
  public enum Resolution {
    /** The index owns them, and releases them itself. */
    ACCEPTED,
    /** The write can never take effect. The caller releases the ranges or commits them again. */
    REJECTED,
    /** The session has ended. Leave the ranges to recovery, and never settle their extents. */
    UNKNOWN
  }
}
