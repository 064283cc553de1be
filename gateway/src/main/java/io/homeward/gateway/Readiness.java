package io.homeward.gateway;

import io.homeward.cluster.view.ClusterSnapshot;
import io.homeward.protocol.cluster.Bucket;
import io.homeward.shard.client.IndexClient;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whether a gateway can serve one kind of request, for each home region that has buckets.
 *
 * @param homeRegions the homes with buckets, or the default home while there are none
 * @param readyHomeRegions may also include a default home without buckets
 */
public record Readiness(List<String> homeRegions, List<String> readyHomeRegions) {
  /** The default. A lost home fails on every gateway, and must not take the others out of DNS. */
  public static final String ANY_HOME = "";

  public static final String EVERY_HOME = "*";

  static final Readiness NONE = new Readiness(List.of(), List.of());

  /** {@code candidateHomes} are the default home and those with buckets, except lost ones. */
  static Readiness assessReads(
      ClusterSnapshot snapshot, List<String> candidateHomes, IndexClient index) {
    List<String> homesWithBuckets =
        candidateHomes.stream()
            .filter(home -> streamBuckets(snapshot, home).findAny().isPresent())
            .toList();
    return new Readiness(
        homesWithBuckets.isEmpty() ? candidateHomes : homesWithBuckets,
        candidateHomes.stream()
            .filter(index::isReachable)
            .filter(
                home -> !homesWithBuckets.contains(home) || servesAnyBucket(snapshot, home, index))
            .toList());
  }

  Readiness restrictTo(List<String> homes) {
    return new Readiness(homeRegions, readyHomeRegions.stream().filter(homes::contains).toList());
  }

  /** {@code homeSelector} is a region's name, {@link #ANY_HOME} or {@link #EVERY_HOME}. */
  boolean isReadyFor(String homeSelector) {
    return switch (homeSelector) {
      case ANY_HOME -> homeRegions.stream().anyMatch(readyHomeRegions::contains);
      case EVERY_HOME -> !readyHomeRegions.isEmpty() && readyHomeRegions.containsAll(homeRegions);
      default -> readyHomeRegions.contains(homeSelector);
    };
  }

  private static boolean servesAnyBucket(ClusterSnapshot snapshot, String home, IndexClient index) {
    boolean hasLease = !index.lacksBucketLease(home);
    return streamBuckets(snapshot, home)
        .map(bucket -> bucket.getSettings().getStandby())
        .anyMatch(
            standby ->
                standby.getLeaseAttachment() == 0 || (hasLease && !standby.getIsFailoverForced()));
  }

  private static Stream<Bucket> streamBuckets(ClusterSnapshot snapshot, String home) {
    return snapshot.getBuckets().stream().filter(bucket -> bucket.getHomeRegion().equals(home));
  }
}
