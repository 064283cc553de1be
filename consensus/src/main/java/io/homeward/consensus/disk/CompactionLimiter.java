package io.homeward.consensus.disk;

import java.util.List;
import org.rocksdb.ConcurrentTaskLimiter;
import org.rocksdb.ConcurrentTaskLimiterImpl;
import org.rocksdb.Options;

/**
 * Lets one of a node's row stores compact at a time, unless one is far behind. Shards grow at the
 * same rate, so all would compact together and take the cores of the leaders. Any thread may call
 * it. See journal/decisions/leader-thread.md.
 */
final class CompactionLimiter implements AutoCloseable {
  /** A compaction is due at 8 files, and RocksDB delays writes from 20. */
  static final int MAX_FIRST_LEVEL_FILE_COUNT = 14;

  /** RocksDB delays writes from 64 GiB. */
  private static final long MAX_PENDING_BYTES = 4L << 30;

  private final ConcurrentTaskLimiter limiter = new ConcurrentTaskLimiterImpl("rows", 1);

  void addLimit(Options options) {
    options.setCompactionThreadLimiter(limiter);
  }

  /** Call it periodically, with all stores whose options have the limit. */
  void updateLimit(List<RocksKeyValueStore> stores) {
    if (stores.stream().anyMatch(CompactionLimiter::isFarBehind)) {
      limiter.resetMaxOutstandingTask();
    } else {
      limiter.setMaxOutstandingTask(1);
    }
  }

  static long countFirstLevelFiles(RocksKeyValueStore store) {
    return store.readProperty("rocksdb.num-files-at-level0");
  }

  private static boolean isFarBehind(RocksKeyValueStore store) {
    return countFirstLevelFiles(store) >= MAX_FIRST_LEVEL_FILE_COUNT
        || store.readProperty("rocksdb.estimate-pending-compaction-bytes") >= MAX_PENDING_BYTES;
  }

  @Override
  public void close() {
    limiter.close();
  }
}
