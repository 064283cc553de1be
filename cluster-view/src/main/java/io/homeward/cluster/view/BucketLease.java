package io.homeward.cluster.view;

import java.time.Duration;

/**
 * Keeps a home that is cut off from serving a bucket whose standby has taken over. A node gets a
 * lease, counted from when it asked, from the map's leader or from a majority of its voters. Such a
 * majority has saved a forced failover for longer than that before the standby opens.
 */
public final class BucketLease {
  public static final Duration DURATION = Duration.ofSeconds(30);
  public static final Duration RENEWAL_INTERVAL = Duration.ofSeconds(5);

  /** Allows for monotonic clocks whose rates differ by 10%. */
  public static final Duration EXPIRY_WAIT = Duration.ofSeconds(34);

  private BucketLease() {}

  /** Returns whether this node may begin a request of the primary {@code bucketId}. */
  public static boolean isHeld(ClusterView view, long bucketId) {
    // The snapshot is read second, so it is not older than the map that granted the lease.
    return view.isConfirmedWithin(DURATION)
        && view.getSnapshot()
            .findBucket(bucketId)
            .filter(bucket -> !bucket.getSettings().getStandby().getIsFailoverForced())
            .isPresent();
  }
}
