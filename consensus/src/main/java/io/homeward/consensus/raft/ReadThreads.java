package io.homeward.consensus.raft;

import io.homeward.consensus.ConsensusException;
import io.homeward.consensus.ReadSize;
import io.homeward.consensus.disk.RocksKeyValueStore;
import io.homeward.consensus.store.KeyValueReader;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Runs the queries of a node's groups that may wait for the disk. Idle threads end. */
final class ReadThreads {
  private static final int THREAD_COUNT = 16;

  private final Executor pointReads = createPool("row-read-", 16_384);
  private final Executor scans = createPool("row-scan-", 4096);

  /** Closes {@code snapshot} afterwards. The future completes on any thread. */
  <T> CompletableFuture<T> runQuery(
      RocksKeyValueStore.RowSnapshot snapshot, ReadSize size, Function<KeyValueReader, T> query) {
    try {
      return CompletableFuture.supplyAsync(
          () -> {
            try (snapshot) {
              return query.apply(snapshot);
            }
          },
          size == ReadSize.FEW_ROWS ? pointReads : scans);
    } catch (RejectedExecutionException e) {
      snapshot.close();
      return CompletableFuture.failedFuture(
          new ConsensusException(
              ConsensusException.Reason.OVERLOADED, "Too many reads of size=" + size + " wait"));
    }
  }

  private static Executor createPool(String namePrefix, int queueLength) {
    var pool =
        new ThreadPoolExecutor(
            THREAD_COUNT,
            THREAD_COUNT,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(queueLength),
            Thread.ofPlatform().daemon().name(namePrefix, 1).factory());
    pool.allowCoreThreadTimeOut(true);
    return pool;
  }
}
