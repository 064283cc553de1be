package io.homeward.consensus.disk;

import com.google.common.io.MoreFiles;
import io.homeward.common.DurableFiles;
import io.homeward.common.PathIdentity;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * The RocksDB database that holds the Raft logs of all groups of a node, whose group commit lets
 * concurrent appends share one fsync. Any thread may call it.
 *
 * <p>Its first failure is final and stops every group: a later fsync could succeed although the
 * kernel has dropped the earlier pages. {@link NodeDisk} then opens a new instance.
 */
final class SharedLog implements AutoCloseable {
  @FunctionalInterface
  interface Operation<T> {
    T run(RocksDB database) throws RocksDBException;
  }

  private static final byte[] FORMAT_KEY = {(byte) 0xFF};
  private static final byte[] FORMAT_VERSION = {1};

  private final Path directory;
  private final RocksDB database;
  private final PathIdentity identity;
  private final WriteOptions syncedWrite;
  private final Map<Integer, Consumer<DiskException>> listenersByGroupId =
      new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable DiskException> failure = new AtomicReference<>();

  /** Held for reading during every use of {@link #database}. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  private final AtomicInteger pendingWriteCount = new AtomicInteger();
  private volatile long lastProgressNanos;
  private boolean isClosed;

  /** Opens or creates {@code directory}. Only a newer format is no {@link DiskException}. */
  SharedLog(Options options, Path directory) throws IOException {
    this.directory = directory;
    try {
      DurableFiles.createDirectories(directory);
      database = RocksDB.open(options, directory.toString());
    } catch (IOException | RocksDBException e) {
      throw DiskException.wrap(directory, e);
    }
    identity = Directories.trackDatabase(directory);
    syncedWrite = new WriteOptions().setSync(true);
    byte[] version;
    try {
      version = database.get(FORMAT_KEY);
      if (version == null) {
        database.put(syncedWrite, FORMAT_KEY, FORMAT_VERSION);
      }
    } catch (RocksDBException e) {
      close();
      throw DiskException.wrap(directory, e);
    }
    if (version != null && !Arrays.equals(version, FORMAT_VERSION)) {
      close();
      throw new IOException(
          "The Raft log in %s has formatVersion=%s, but this release reads %s"
              .formatted(directory, Arrays.toString(version), Arrays.toString(FORMAT_VERSION)));
    }
  }

  /** Replaces the listener that is told of the log's failure on behalf of {@code groupId}. */
  void setListener(int groupId, Consumer<DiskException> listener) {
    listenersByGroupId.put(groupId, listener);
  }

  @Nullable DiskException findFailure() {
    return failure.get();
  }

  /** A failure is an {@link UncheckedIOException} with a {@link DiskException}. */
  <T> T call(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (isClosed || failure.get() != null) {
        throw new UncheckedIOException(describeFailure());
      }
      return operation.run(database);
    } catch (RocksDBException e) {
      throw new UncheckedIOException(fail(DiskException.wrap(directory, e)));
    } finally {
      closeLock.readLock().unlock();
    }
  }

  void writeSynced(WriteBatch batch) {
    if (pendingWriteCount.get() == 0) {
      lastProgressNanos = System.nanoTime();
    }
    pendingWriteCount.incrementAndGet();
    try {
      call(
          opened -> {
            opened.write(syncedWrite, batch);
            // The write and the sync also succeed on an unlinked file.
            if (failIfLost()) {
              throw new UncheckedIOException(describeFailure());
            }
            return batch;
          });
    } finally {
      lastProgressNanos = System.nanoTime();
      pendingWriteCount.decrementAndGet();
    }
  }

  /** Ends this instance and returns true if its files are no longer at {@code directory}. */
  boolean failIfLost() {
    return identity
        .findLoss()
        .map(loss -> fail(DiskException.createLoss("The Raft log", loss)))
        .isPresent();
  }

  /** Returns for how long writes have been pending without one completing. Never blocks. */
  Duration getWriteStall() {
    return pendingWriteCount.get() == 0
        ? Duration.ZERO
        : Duration.ofNanos(System.nanoTime() - lastProgressNanos);
  }

  /** Returns the live tables that match {@code filter}, or none after {@link #close}. */
  List<Path> listTables(Predicate<LiveFileMetaData> filter) {
    closeLock.readLock().lock();
    try {
      return isClosed
          ? List.of()
          : database.getLiveFilesMetaData().stream()
              .filter(filter)
              .map(TableFiles::getPath)
              .toList();
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Removes deleted entries from the tables and the write-ahead files. */
  void eraseDeletedEntries() throws IOException {
    try (var compaction = new CompactRangeOptions()) {
      compaction
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      call(
          opened -> {
            opened.compactRange(opened.getDefaultColumnFamily(), null, null, compaction);
            return compaction;
          });
    }
    eraseWriteAheadFiles();
  }

  /** Excludes all other calls, for two flushes. */
  private void eraseWriteAheadFiles() throws IOException {
    closeLock.writeLock().lock();
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      // A flush switches to a recycled write-ahead file, whose old content the second round erases.
      for (int round = 0; round < 2 && !isClosed; round++) {
        database.put(syncedWrite, FORMAT_KEY, FORMAT_VERSION);
        database.flush(flush);
        List<Path> files =
            Directories.listChildren(directory).stream()
                .filter(file -> file.getFileName().toString().matches("[0-9]+\\.log"))
                .sorted(
                    Comparator.comparingLong(
                        file -> Long.parseLong(MoreFiles.getNameWithoutExtension(file))))
                .toList();
        for (Path obsolete : files.subList(0, files.size() - 1)) {
          DurableFiles.syncPath(Files.write(obsolete, new byte[0]));
        }
      }
    } catch (RocksDBException e) {
      throw fail(DiskException.wrap(directory, e));
    } finally {
      closeLock.writeLock().unlock();
    }
  }

  /** Ends this instance because of {@code cause}, and returns what its groups are told. */
  DiskException fail(DiskException cause) {
    if (failure.compareAndSet(null, cause)) {
      listenersByGroupId.values().forEach(listener -> listener.accept(describeFailure()));
    }
    return describeFailure();
  }

  private DiskException describeFailure() {
    DiskException cause = failure.get();
    String message = cause == null ? directory + " is closed" : String.valueOf(cause.getMessage());
    return new DiskException(DiskException.Kind.SHARED_LOG, message, cause);
  }

  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      isClosed = true;
      database.close();
      syncedWrite.close();
    } finally {
      closeLock.writeLock().unlock();
    }
  }
}
