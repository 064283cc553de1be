package io.homeward.shard.leader.benchmark;

import com.google.common.base.Stopwatch;
import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.disk.NodeDisk;
import io.homeward.consensus.disk.RocksKeyValueStore;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

/**
 * Fills the stopped shard of {@link IndexBenchmark}. Arguments: its directory and the number of
 * objects.
 *
 * <p>Nine in ten objects are put in key order, and the rest in random order. That leaves the tables
 * as random keys do, with the whole key range in every level, for a tenth of the compactions.
 */
final class ShardLoader {
  /** A prime above every object count, so that multiplying by it permutes the numbers. */
  private static final long MULTIPLIER = 2_654_435_761L;

  private ShardLoader() {}

  public static void main(String[] arguments) throws IOException {
    long objectCount = Long.parseLong(arguments[1]);
    long shuffledCount = objectCount / 10;
    long sortedCount = objectCount - shuffledCount;
    long putMillis = System.currentTimeMillis() - Duration.ofDays(10).toMillis();
    Stopwatch stopwatch = Stopwatch.createStarted();
    try (var disk = new NodeDisk(Path.of(arguments[0], "node1"), ConsensusSettings.DEFAULTS);
        RocksKeyValueStore store = disk.openGroup(1, _ -> {}).openRows()) {
      var shard = new OfflineShard(store, IndexBenchmark.BUCKET.bucketId());
      shard.putObjects(
          objectCount,
          putMillis,
          /* areNew= */ true,
          position -> {
            long number =
                position < sortedCount
                    ? position + position / 9 + 1
                    : (position - sortedCount) * MULTIPLIER % shuffledCount * 10;
            return IndexBenchmark.createPut(IndexBenchmark.createKey(number), number, position);
          });
    }
    System.out.printf("objects=%d load duration=%s%n", objectCount, stopwatch);
  }
}
