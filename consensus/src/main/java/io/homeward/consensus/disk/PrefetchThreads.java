package io.homeward.consensus.disk;

import java.util.concurrent.Executor;
import java.util.concurrent.Phaser;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;

/**
 * Runs the {@link SeekPrefetcher}s of one database. Each running thread is a party of {@code
 * users}, which keeps the database open.
 */
record PrefetchThreads(RocksDB database, Phaser users) {
  private static final int MAX_THREAD_COUNT = 32;
  private static final int MAX_SKIPPED_ROW_COUNT = 100;

  /** It has no queue, because scans that keep all threads busy also keep the disk busy. */
  private static final Executor POOL =
      new ThreadPoolExecutor(
          0,
          MAX_THREAD_COUNT,
          1,
          TimeUnit.MINUTES,
          new SynchronousQueue<>(),
          Thread.ofPlatform().daemon().name("row-prefetch-", 1).factory());

  /** The caller must be a party of {@link #users} until it stops the result. */
  SeekPrefetcher createPrefetcher(
      byte[] endKey, int seekCount, UnaryOperator<byte[]> getNextTarget) {
    return new SeekPrefetcher(
        endKey, seekCount, getNextTarget, () -> new RocksSeeker(database, endKey), this::tryStart);
  }

  private boolean tryStart(Runnable task) {
    users.register();
    try {
      POOL.execute(
          () -> {
            try {
              task.run();
            } finally {
              users.arriveAndDeregister();
            }
          });
      return true;
    } catch (RejectedExecutionException _) {
      users.arriveAndDeregister();
      return false;
    }
  }

  /** It leaves errors and runs of tombstones to the cursor, which meets them too. */
  private static final class RocksSeeker implements SeekPrefetcher.Seeker {
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;

    RocksSeeker(RocksDB database, byte[] endKey) {
      upperBound = new Slice(endKey);
      options =
          new ReadOptions()
              .setIterateUpperBound(upperBound)
              .setMaxSkippableInternalKeys(MAX_SKIPPED_ROW_COUNT);
      iterator = database.newIterator(options);
    }

    @Override
    public byte @Nullable [] findCeiling(byte[] key) {
      iterator.seek(key);
      return iterator.isValid() ? iterator.key() : null;
    }

    @Override
    public void close() {
      iterator.close();
      options.close();
      upperBound.close();
    }
  }
}
