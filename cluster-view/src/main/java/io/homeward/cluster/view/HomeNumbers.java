package io.homeward.cluster.view;

import io.homeward.protocol.cluster.ClusterMap;
import io.homeward.protocol.cluster.ClusterMapOrBuilder;
import io.homeward.protocol.cluster.Region;

/**
 * What the map knows about the counters from which each home numbers versions. All buckets of a
 * shard share one, so it leaps whenever any of them fails over into that home, and at each resume.
 */
public final class HomeNumbers {
  /** A resume skips at least this many numbers, and writes take years to use as many. */
  public static final long MIN_SKIP = 1L << 40;

  /** What a resume adds at random. The lost commits may include another from the same state. */
  private static final long MAX_RANDOM_SKIP = 1L << 48;

  private HomeNumbers() {}

  /** Returns how many numbers a resume skips. {@code seed} is random. */
  public static long computeSkip(long seed) {
    return MIN_SKIP + Math.floorMod(seed, MAX_RANDOM_SKIP);
  }

  /** Without a record of {@code region}, any bucket may have raised its counters. */
  public static long getReachedNumber(ClusterMapOrBuilder map, String region) {
    return map.getRegionsList().stream()
        .filter(each -> each.getName().equals(region) && each.hasReachedNumber())
        .mapToLong(Region::getReachedNumber)
        .findFirst()
        .orElseGet(
            () ->
                map.getBucketsList().stream()
                    .mapToLong(bucket -> bucket.getSettings().getMinimumNumber())
                    .max()
                    .orElse(0));
  }

  /** Does nothing below feature version 5. */
  public static void recordNumber(ClusterMap.Builder map, String region, long number) {
    if (map.getFeatureVersion() >= FeatureVersion.V5) {
      long reachedNumber = Math.max(getReachedNumber(map, region), number);
      map.getRegionsBuilderList().stream()
          .filter(each -> each.getName().equals(region))
          .forEach(each -> each.setReachedNumber(reachedNumber));
    }
  }
}
