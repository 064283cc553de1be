package io.homeward.cli.topology;

import static com.google.common.base.Preconditions.checkArgument;

import io.homeward.cluster.bootstrap.InitialMap;
import java.util.Locale;
import java.util.Optional;

/**
 * What the largest home is to carry at the end of the cluster's life, since shards cannot be split.
 * docs/capacity-planning.md has the measurements behind the limits.
 *
 * @param objectCount includes noncurrent versions
 * @param peakWritesPerSecond puts, deletes and parts
 */
public record ExpectedLoad(Optional<Long> objectCount, Optional<Long> peakWritesPerSecond) {
  static final ExpectedLoad UNKNOWN = new ExpectedLoad(Optional.empty(), Optional.empty());

  private static final long OBJECTS_PER_SHARD = 250_000_000;
  private static final long WRITES_PER_SECOND_PER_SHARD = 10_000;

  public ExpectedLoad {
    objectCount.ifPresent(
        count -> checkArgument(count > 0, "object_count=%s must be positive", count));
    peakWritesPerSecond.ifPresent(
        rate -> checkArgument(rate > 0, "peak_writes_per_second=%s must be positive", rate));
  }

  int chooseShardCount() {
    return Math.clamp(
        countNeededShards(), Topology.DEFAULT_SHARD_COUNT, InitialMap.MAX_SHARDS_PER_REGION);
  }

  Optional<String> findShortfall(int shardCount) {
    if (countNeededShards() <= shardCount) {
      return Optional.empty();
    }
    return Optional.of(
        "expected_load needs %d shards, but the home has shard_count=%d. A home can have at most %d, fixed at the first run; give further buckets another home."
            .formatted(countNeededShards(), shardCount, InitialMap.MAX_SHARDS_PER_REGION));
  }

  static String describeCapacity(int shardCount) {
    return String.format(
        Locale.ROOT,
        "With shard_count=%d, plan a home for %,d objects and %,d writes per second.",
        shardCount,
        shardCount * OBJECTS_PER_SHARD,
        shardCount * WRITES_PER_SECOND_PER_SHARD);
  }

  private long countNeededShards() {
    return Math.max(
        Math.ceilDiv(objectCount.orElse(0L), OBJECTS_PER_SHARD),
        Math.ceilDiv(peakWritesPerSecond.orElse(0L), WRITES_PER_SECOND_PER_SHARD));
  }
}
