package io.homeward.cluster.view;

import io.homeward.protocol.cluster.Bucket;
import io.homeward.protocol.cluster.BucketOrBuilder;
import io.homeward.protocol.cluster.BucketSettings;
import io.homeward.protocol.cluster.BucketSettingsOrBuilder;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.DeletedBucket;
import io.homeward.protocol.cluster.StandbyBucket;
import io.homeward.protocol.cluster.Subscriber;
import io.homeward.protocol.index.CopyState;
import io.homeward.protocol.index.LoggedRole;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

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
        .setSettings(createStandbySettings(primary.getSettings()))
        .build();
  }

  public static BucketSettings createStandbySettings(BucketSettings primary) {
    var settings =
        BucketSettings.newBuilder()
            .setGeneration(primary.getGeneration())
            .setVersioning(primary.getVersioning())
            .setFailoverGeneration(primary.getFailoverGeneration())
            .setIsFailingOver(primary.getIsFailingOver())
            .setIsStandby(true);
    if (primary.getStandby().getAbandonment().hasSubscriber()) {
      settings.addSubscribers(primary.getStandby().getAbandonment().getSubscriber());
    }
    return settings.build();
  }

  /** Returns whether a bucket or its standby may await bytes from its copy in {@code region}. */
  public static boolean isSourceRegion(ClusterSnapshot snapshot, String region) {
    return streamUnpurgedSources(snapshot).anyMatch(each -> each.getHomeRegion().equals(region))
        || snapshot.getBuckets().stream()
            .filter(Standbys::hasStandby)
            .anyMatch(
                bucket ->
                    bucket.getHomeRegion().equals(region)
                        || (isPromoted(bucket)
                            && bucket.getSettings().getStandby().getHomeRegion().equals(region)));
  }

  /** Returns the standbys in {@code region}, and its buckets that may still await bytes. */
  public static List<Bucket> listAwaitingCopies(ClusterSnapshot snapshot, String region) {
    // The pending bytes of a lost home outlast the removal of its copy.
    boolean hasLostHome = !snapshot.getLostShards().isEmpty();
    return streamAllCopies(snapshot)
        .filter(copy -> copy.getHomeRegion().equals(region))
        .filter(
            copy ->
                copy.getSettings().getIsStandby()
                    || (isPromoted(copy)
                        && (hasStandby(copy)
                            || hasLostHome
                            || streamUnpurgedSources(snapshot)
                                .anyMatch(each -> isFormerCopy(each, copy)))))
        .toList();
  }

  /**
   * Returns the copies that were removed although their bucket may have awaited bytes. Those that
   * are pending in other regions stay readable while the copy's home is down.
   */
  public static Stream<DeletedBucket> streamUnpurgedSources(ClusterSnapshot snapshot) {
    return snapshot.getMap().getDeletedBucketsList().stream()
        .filter(removed -> removed.getIsLossAccepted() && !removed.getIsPurged());
  }

  /**
   * Returns whether {@code region} has a bucket, a standby, or a removed one that is not purged.
   */
  public static boolean hasCopies(ClusterSnapshot snapshot, String region) {
    return streamAllCopies(snapshot).anyMatch(copy -> copy.getHomeRegion().equals(region))
        || snapshot.getMap().getDeletedBucketsList().stream()
            .filter(removed -> removed.getWasStandby() && !removed.getIsPurged())
            .anyMatch(removed -> removed.getHomeRegion().equals(region));
  }

  /** Returns the map's buckets and their standbys. */
  public static Stream<Bucket> streamAllCopies(ClusterSnapshot snapshot) {
    return snapshot.getBuckets().stream().flatMap(Standbys::streamCopies);
  }

  /** Returns {@code primary} and its standby, if it has one. */
  public static Stream<Bucket> streamCopies(Bucket primary) {
    return hasStandby(primary) ? Stream.of(primary, getStandby(primary)) : Stream.of(primary);
  }

  /** Returns whether the bucket has been a standby, and so may await bytes. */
  public static boolean isPromoted(Bucket primary) {
    return primary.getSettings().getMinimumNumber() != 0;
  }

  /** Returns whether the shards cannot tell if they have missed the bucket's last failover. */
  public static boolean hasUnrecordedFailover(Bucket primary) {
    return isPromoted(primary) && primary.getSettings().getFailoverGeneration() == 0;
  }

  /** Returns whether the map's leader will compare the standby's rows with the primary's. */
  public static boolean awaitsComparison(ClusterMapOrBuilder map, Bucket primary) {

    return primary.getSettings().getStandby().getNeedsComparison()
        || (map.getFeatureVersion() >= FeatureVersion.V5 && hasUnrecordedFailover(primary));
  }

  /** Returns whether both ids belong to one bucket, in its present or former homes. */
  public static boolean isSameBucket(long firstId, long secondId) {
    return (int) firstId == (int) secondId;
  }

  /** Returns a new id for which {@link #isSameBucket} holds, as version ids require. */
  public static long createStandbyId(long primaryId, RandomGenerator random) {
    return (long) random.nextInt(1, Integer.MAX_VALUE) << Integer.SIZE
        | Integer.toUnsignedLong((int) primaryId);
  }

  /** Returns whether {@code removed} was a standby, or a former primary, of {@code primary}. */
  public static boolean isFormerCopy(DeletedBucket removed, Bucket primary) {
    return removed.getWasStandby()
        && isSameBucket(removed.getId(), primary.getId())
        && (removed.getNameHash() == 0 || removed.getNameHash() == primary.getName().hashCode());
  }

  /**
   * Returns whether a shard with {@code role} had its part in the last failover of {@code primary}.
   */
  public static boolean isConfirmed(LoggedRole role, Bucket primary) {
    return !role.hasMissedFailover()
        && !role.getIsStandby()
        && role.getGeneration() >= primary.getSettings().getFailoverGeneration();
  }

  /** Returns whether a shard of a primary may again await bytes that it had copied. */
  public static boolean awaitsBytesAfterRollback(CopyState state) {
    return state.getAwaitedByteCount() > 0 && state.getRole().getHasForcedResume();
  }

  /** Removes the standby's subscriber. */
  public static BucketSettings.Builder removeSubscriber(BucketSettings.Builder settings) {
    List<Subscriber> others =
        settings.getSubscribersList().stream().filter(each -> !each.hasStandbyBucketId()).toList();
    return settings.clearSubscribers().addAllSubscribers(others);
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
