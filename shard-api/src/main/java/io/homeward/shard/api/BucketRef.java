package io.homeward.shard.api;

import io.homeward.common.Deadlines;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.index.Requester;
import java.util.OptionalLong;
import java.util.function.BooleanSupplier;

/**
 * The bucket of a request.
 *
 * @param mapVersion the version of the cluster map with which the request was authorized
 * @param principalId what authorized the request, or 0 to subject it to every withdrawal of access
 * @param deadlineNanos when the client's request must have ended, if the call serves one
 * @param mapEntry the bucket in that map, if the call serves a request
 * @param requester what the events of a write say about its request
 * @param isClientConnected whether the client still waits. Once it is false, it stays false.
 */
public record BucketRef(
    long bucketId,
    String homeRegion,
    long mapVersion,
    long principalId,
    OptionalLong deadlineNanos,
    Bucket mapEntry,
    Requester requester,
    BooleanSupplier isClientConnected) {
  public BucketRef(long bucketId, String homeRegion, long mapVersion) {
    this(bucketId, homeRegion, mapVersion, 0, OptionalLong.empty());
  }

  public BucketRef(
      long bucketId,
      String homeRegion,
      long mapVersion,
      long principalId,
      OptionalLong deadlineNanos) {
    this(
        bucketId,
        homeRegion,
        mapVersion,
        principalId,
        deadlineNanos,
        Bucket.getDefaultInstance(),
        Requester.getDefaultInstance(),
        () -> true);
  }

  /**
   * Returns the deadline of a call that starts at {@code nowNanos}: that of its request, if any.
   */
  public long getCallDeadlineNanos(long nowNanos) {
    return deadlineNanos.orElse(nowNanos + Deadlines.INDEX_REQUEST.toNanos());
  }
}
