package io.homeward.operations.status;

import io.homeward.common.Units;
import io.homeward.protocol.cluster.Shard;
import io.homeward.protocol.operations.GroupState;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/** Warns of homes whose shards approach their limits, while there is time to move a bucket. */
final class ShardLoadWarnings {
  /** About twice the rows that {@code homeward generate} plans for. */
  private static final long LARGE_SHARD_BYTES = 50_000_000_000L;

  /** Half of what one shard's thread has applied at most. */
  private static final long BUSY_COMMANDS_PER_SECOND = 15_000;

  private static final String ADVICE =
      " Shards cannot be split: give new buckets another home, or move one with `homeward bucket move`.";

  private ShardLoadWarnings() {}

  static List<String> listWarnings(NodeReports reports) {
    List<String> warnings = new ArrayList<>();
    List<Shard> shards = reports.snapshot().getShards();
    for (String region : new TreeSet<>(shards.stream().map(Shard::getHomeRegion).toList())) {
      long sizeBytes = findMaximum(reports, region, GroupState::getRowBytes);
      if (sizeBytes >= LARGE_SHARD_BYTES) {
        warnings.add(
            "The largest shard of %s has %s of rows. The rebuild of a replica and each erasure take longer as it grows."
                    .formatted(region, Units.formatSize(sizeBytes))
                + ADVICE);
      }
      long rate = findMaximum(reports, region, GroupState::getCommandsPerSecond);
      if (rate >= BUSY_COMMANDS_PER_SECOND) {
        warnings.add(
            "The busiest shard of %s has logged %d commands per second in the last minutes, and carries about %d at most."
                    .formatted(region, rate, 2 * BUSY_COMMANDS_PER_SECOND)
                + ADVICE);
      }
    }
    return warnings;
  }

  private static long findMaximum(
      NodeReports reports, String region, ToLongFunction<GroupState> getValue) {
    return reports.snapshot().getShards(region).stream()
        .flatMap(shard -> reports.getReplicas(shard.getId()).values().stream())
        .mapToLong(getValue)
        .max()
        .orElse(0);
  }
}
