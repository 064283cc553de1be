package io.homeward.index;

import java.util.OptionalLong;

/**
 * The bucket of a request.
 *
 * @param mapVersion the version of the cluster map with which the request was authorized
 * @param principalId what authorized the request, or 0 to subject it to every withdrawal of access
 * @param deadlineNanos when the client's request must have ended, if that limits the index call
 */
public record BucketRef(
    long bucketId,
    String homeRegion,
    long mapVersion,
    long principalId,
    OptionalLong deadlineNanos) {
  public BucketRef(long bucketId, String homeRegion, long mapVersion) {
    this(bucketId, homeRegion, mapVersion, 0, OptionalLong.empty());
  }

  /** Returns the earlier of the request's deadline and {@code callDeadlineNanos}. */
  public long limitDeadline(long callDeadlineNanos) {
    return callDeadlineNanos
        + Math.min(0, deadlineNanos.orElse(callDeadlineNanos) - callDeadlineNanos);
  }
}
