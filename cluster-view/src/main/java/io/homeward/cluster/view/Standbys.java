package io.homeward.cluster.view;

import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketOrBuilder;
import io.homeward.protocol.cluster.BucketSettingsOrBuilder;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.cluster.Subscriber;
import java.util.List;
import java.util.Optional;

/** Reads the standby of a bucket from its settings. */
public final class Standbys {
  private Standbys() {}

  public static boolean hasStandby(BucketOrBuilder primary) {
    return primary.getSettings().hasStandby();
  }

  /** Returns the buckets that have a standby in {@code region}. */
  public static List<Bucket> listPrimaries(ClusterSnapshot snapshot, String region) {
    return snapshot.getBuckets().stream()
        .filter(bucket -> bucket.getSettings().getStandby().getHomeRegion().equals(region))
        .toList();
  }

  /** Finds the bucket whose standby has {@code standbyId}. */
  public static Optional<Bucket> findPrimary(ClusterSnapshot snapshot, long standbyId) {
    return snapshot.getBuckets().stream()
        .filter(bucket -> bucket.getSettings().getStandby().getId() == standbyId)
        .findAny();
  }

  /** Returns the standby as a bucket of its own home. The map's lookups never return it. */
  public static Bucket getStandby(Bucket primary) {
    StandbyBucket standby = primary.getSettings().getStandby();
    return Bucket.newBuilder()
        .setId(standby.getId())
        .setName(primary.getName())
        .setHomeRegion(standby.getHomeRegion())
        .build();
  }

  /**
   * Returns the standby of {@code primary} if it has {@code bucketId}, and otherwise the primary.
   */
  public static Bucket selectBucket(Bucket primary, long bucketId) {
    return primary.getSettings().getStandby().getId() == bucketId ? getStandby(primary) : primary;
  }

  /** Returns the attachment of the standby's subscriber, or 0. */
  public static long getAttachment(BucketSettingsOrBuilder settings) {
    return settings.getSubscribersList().stream()
        .filter(Subscriber::hasStandbyBucketId)
        .mapToLong(Subscriber::getAttachment)
        .findFirst()
        .orElse(0);
  }
}
