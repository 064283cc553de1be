package io.homeward.consensus.disk;

import static io.homeward.consensus.disk.CompactionLimiter.MAX_FIRST_LEVEL_FILE_COUNT;
import static io.homeward.consensus.disk.CompactionLimiter.countFirstLevelFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.homeward.consensus.ConsensusSettings;
import io.homeward.consensus.store.KeyValueBatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.AbstractEventListener;
import org.rocksdb.CompactionJobInfo;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

class CompactionLimiterTest {
  private static final int DUE_FILE_COUNT = 8;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final CompletableFuture<Void> compactionStart = new CompletableFuture<>();
  private final CompletableFuture<Void> compactionEnd = new CompletableFuture<>();
  private @TempDir Path directory;
  private int flushCount;

  @Test
  void delaysASecondStoresCompactionUntilItIsFarBehind() throws RocksDBException {
    try (var resources = new RocksResources(ConsensusSettings.DEFAULTS);
        var listener = new BlockingListener();
        var options = new Options(resources.getRowOptions()).setListeners(List.of(listener));
        var first = new RocksKeyValueStore(options, directory.resolve("first"), _ -> {});
        var second =
            new RocksKeyValueStore(
                resources.getRowOptions(), directory.resolve("second"), _ -> {})) {
      CompactionLimiter limiter = resources.getCompactionLimiter();
      try {
        flushFiles(first, DUE_FILE_COUNT);
        assertThat(compactionStart).succeedsWithin(TIMEOUT);

        flushFiles(second, MAX_FIRST_LEVEL_FILE_COUNT - 1);
        limiter.updateLimit(List.of(first, second));
        await()
            .during(Duration.ofMillis(500))
            .atMost(Duration.ofSeconds(30))
            .until(() -> countFirstLevelFiles(second) == MAX_FIRST_LEVEL_FILE_COUNT - 1);

        flushFiles(second, 1);
        limiter.updateLimit(List.of(first, second));
        await().atMost(TIMEOUT).until(() -> countFirstLevelFiles(second) < DUE_FILE_COUNT);
      } finally {
        compactionEnd.complete(null);
      }
    }
  }

  private void flushFiles(RocksKeyValueStore store, int fileCount) {
    IntStream.range(0, fileCount)
        .forEach(
            _ -> {
              KeyValueBatch batch = store.createBatch();
              batch.put(new byte[] {1}, new byte[] {(byte) flushCount});
              store.write(batch);
              store.createCheckpoint(directory.resolve("checkpoint" + flushCount++));
            });
  }

  private final class BlockingListener extends AbstractEventListener {
    BlockingListener() {
      super(EnabledEventCallback.ON_COMPACTION_BEGIN);
    }

    @Override
    public void onCompactionBegin(RocksDB database, CompactionJobInfo job) {
      compactionStart.complete(null);
      compactionEnd.join();
    }
  }
}
