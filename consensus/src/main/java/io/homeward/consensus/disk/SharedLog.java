package io.homeward.consensus.disk;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.homeward.common.DurableFiles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The RocksDB database that holds the Raft logs of all groups of a node, so that their appends can
 * share one fsync. Any thread may call it.
 *
 * <p>Its first failure is final and stops every group: a later fsync could succeed although the
 * kernel has dropped the earlier pages. {@link LogOpener} then opens a new instance. The loss of a
 * write-ahead file is no failure, because a flush saves its content from memory.
 */
final class SharedLog implements AutoCloseable {
  @FunctionalInterface
  interface Operation<T> {
    T run(RocksDB database) throws IOException, RocksDBException;
  }

  private static final Logger LOG = LoggerFactory.getLogger(SharedLog.class);
  private static final byte[] FORMAT_KEY = {(byte) 0xFF};
  private static final byte[] FORMAT_VERSION = {1};
  private static final int MAX_RESCUE_FLUSH_COUNT = 3;

  private final Path directory;
  private final Options sharedOptions;
  private final Supplier<Optional<DiskException>> findExternalLoss;
  private final WriteAheadFiles writeAheadFiles;
  private final Options options;
  private final RocksDB database;
  private final DatabaseFiles files;
  private final WriteCounts writeCounts;
  private final WriteOptions syncedWrite = new WriteOptions().setSync(true);
  private final Map<Integer, Consumer<DiskException>> listenersByGroupId =
      new ConcurrentHashMap<>();
  private final AtomicReference<@Nullable DiskException> failure = new AtomicReference<>();

  /** Held for reading during every use of {@link #database}, and for writing by {@link #close}. */
  private final ReadWriteLock closeLock = new ReentrantReadWriteLock();

  /** A group's writes must reach the database in the order of their counts. */
  private final Object countLock = new Object();

  private final Object rescueLock = new Object();

  /** Keeps an erasure from emptying the files that a trial recovery reads. */
  private final Object pinLock = new Object();

  private final AtomicInteger pendingWriteCount = new AtomicInteger();
  private volatile long lastProgressNanos;
  private boolean isClosed;

  /** Opens or creates {@code directory}. Only a newer format is no {@link DiskException}. */
  SharedLog(Options options, Path directory) throws IOException {
    this(options, directory, /* mayCreate= */ true, Optional::empty);
  }

  /**
   * @param findExternalLoss runs after each write, which fails with what it returns
   */
  SharedLog(
      Options sharedOptions,
      Path directory,
      boolean mayCreate,
      Supplier<Optional<DiskException>> findExternalLoss)
      throws IOException {
    this.directory = directory;
    this.sharedOptions = sharedOptions;
    this.findExternalLoss = findExternalLoss;
    writeAheadFiles = new WriteAheadFiles(directory);
    options = new Options(sharedOptions).setCreateIfMissing(mayCreate);
    options.setListeners(List.of(writeAheadFiles));
    RocksDB opened = null;
    byte[] version;
    try {
      if (mayCreate) {
        DurableFiles.createDirectories(directory);
      }
      WriteAheadFiles.addPlaceholderIfNone(directory);
      opened = RocksDB.open(options, directory.toString());
      version = opened.get(FORMAT_KEY);
      opened.put(syncedWrite, FORMAT_KEY, version == null ? FORMAT_VERSION : version);
      writeCounts = new WriteCounts(directory);
    } catch (IOException | RocksDBException e) {
      if (opened != null) {
        opened.close();
      }
      closeOptions();
      throw DiskException.wrap(directory, e);
    }
    database = opened;
    files = new DatabaseFiles(directory, () -> listTables(_ -> true));
    writeAheadFiles.trackNewestFile();
    if (version != null && !Arrays.equals(version, FORMAT_VERSION)) {
      closeFiles();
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
    if (failure.get() != null) {
      throw new UncheckedIOException(describeFailure());
    }
    return callEvenIfFailed(operation);
  }

  /** Only for reads. A failed instance still has its memtables, and its tables' descriptors. */
  <T> T callEvenIfFailed(Operation<T> operation) {
    closeLock.readLock().lock();
    try {
      if (isClosed) {
        throw new UncheckedIOException(describeFailure());
      }
      return operation.run(database);
    } catch (IOException | RocksDBException e) {
      throw new UncheckedIOException(fail(DiskException.wrap(directory, e)));
    } finally {
      closeLock.readLock().unlock();
    }
  }

  /** Like {@link #writeSynced(WriteBatch)}, and adds the group's next count to {@code batch}. */
  void writeSynced(int groupId, WriteBatch batch) {
    writeSynced(List.of(groupId), batch);
  }

  /** Like {@link #writeSynced(int, WriteBatch)}, for a batch with writes of several groups. */
  void writeSynced(List<Integer> groupIds, WriteBatch batch) {
    synchronized (countLock) {
      Map<Integer, Long> countsByGroupId =
          Maps.toMap(groupIds, groupId -> writeCounts.getCount(groupId) + 1);
      callAsWrite(
          _ -> {
            for (var count : countsByGroupId.entrySet()) {
              batch.put(
                  GroupLog.createWriteCountKey(count.getKey()),
                  Longs.toByteArray(count.getValue()));
            }
            writeBatch(batch);
            writeCounts.recordCounts(countsByGroupId);
            return batch;
          });
    }
  }

  /** Returns once {@code batch} is durable in a file that a recovery would find. */
  void writeSynced(WriteBatch batch) {
    callAsWrite(_ -> writeBatch(batch));
  }

  private WriteBatch writeBatch(WriteBatch batch) throws IOException, RocksDBException {
    database.write(syncedWrite, batch);
    Optional<DiskException> externalLoss = findExternalLoss.get();
    if (externalLoss.isPresent()) {
      throw externalLoss.get();
    }
    if (writeAheadFiles.findLoss(database).isPresent()) {
      rescueMemtables();
    }
    return batch;
  }

  private void callAsWrite(Operation<WriteBatch> operation) {
    if (pendingWriteCount.get() == 0) {
      lastProgressNanos = System.nanoTime();
    }
    pendingWriteCount.incrementAndGet();
    try {
      call(operation);
    } finally {
      lastProgressNanos = System.nanoTime();
      pendingWriteCount.decrementAndGet();
    }
  }

  /** Returns once no write depends on a lost write-ahead file. */
  private void rescueMemtables() throws IOException, RocksDBException {
    synchronized (rescueLock) {
      for (int flushCount = 0; ; flushCount++) {
        // A flush is of no use without the manifest.
        requireFiles();
        Optional<String> loss = writeAheadFiles.findLoss(database);
        if (loss.isEmpty()) {
          return;
        }
        if (flushCount == MAX_RESCUE_FLUSH_COUNT) {
          throw DiskException.createLoss("The Raft log", loss.get());
        }
        LOG.error(
            "Saving the Raft log from memory, because {}. Exclude directory={} from clean-up jobs",
            loss.get(),
            directory);
        writeAheadFiles.recreateDeletedFiles();
        flushMemtables();
      }
    }
  }

  private void requireFiles() throws DiskException {
    Optional<String> loss = files.findLoss();
    if (loss.isPresent()) {
      throw DiskException.createLoss("The Raft log", loss.get());
    }
  }

  /** Writes first, because RocksDB keeps the write-ahead file of an empty memtable. */
  private void flushMemtables() throws RocksDBException {
    database.put(syncedWrite, FORMAT_KEY, FORMAT_VERSION);
    try (var flush = new FlushOptions()) {
      database.flush(flush.setWaitForFlush(true).setAllowWriteStall(true));
    }
  }

  /** Ends this instance if its files are no longer at {@code directory}. */
  void failIfLost() {
    files
        .findDirectoryLoss()
        .ifPresent(loss -> fail(DiskException.createLoss("The Raft log", loss)));
  }

  /** Saves or reports lost files, which an idle log would not notice. Call it periodically. */
  void checkFiles() {
    try {
      call(
          opened -> {
            rescueMemtables();
            writeAheadFiles.forgetFlushedFiles(opened);
            try {
              writeAheadFiles.recreateDeletedFiles();
              writeCounts.sync();
            } catch (IOException e) {
              LOG.debug("Cannot maintain the files in directory={}", directory, e);
            }
            return opened;
          });
    } catch (UncheckedIOException _) {
      // The listeners have been told.
    }
  }

  /** Returns the groups of which this instance lacks a write that an earlier one acknowledged. */
  List<Integer> listTruncatedGroupIds() {
    return call(opened -> listGroupsBehind(opened, writeCounts.getCountsByGroupId()));
  }

  private static List<Integer> listGroupsBehind(RocksDB source, Map<Integer, Long> countsByGroupId)
      throws RocksDBException {
    List<Integer> groupIds = new ArrayList<>();
    for (var entry : countsByGroupId.entrySet()) {
      if (WriteCounts.readStoredCount(source, entry.getKey()) < entry.getValue()) {
        groupIds.add(entry.getKey());
      }
    }
    return groupIds;
  }

  /** Verifies the manifest and the write-ahead files. Damage to the latter is repaired. */
  void verifyRecovery() {
    call(
        opened -> {
          Optional<DiskException> fault = findRecoveryFault();
          if (fault.isPresent() && fault.get().getKind() == DiskException.Kind.DAMAGED) {
            LOG.error("Saving the Raft log from memory: {}", fault.get().getMessage());
            rescueMemtables();
            flushMemtables();
            fault = findRecoveryFault();
          }
          if (fault.isPresent() && fault.get().getKind() == DiskException.Kind.DAMAGED) {
            throw fault.get();
          }
          return opened;
        });
  }

  /** Returns whether the files hold every acknowledged write, also after a failure. */
  boolean isRecoverable() {
    try {
      return callEvenIfFailed(_ -> findRecoveryFault()).isEmpty();
    } catch (UncheckedIOException _) {
      return false;
    }
  }

  /** Opens the files a second time, as a restart would, but changes nothing. */
  private Optional<DiskException> findRecoveryFault() throws IOException, RocksDBException {
    Map<Integer, Long> countsByGroupId = writeCounts.getCountsByGroupId();
    return callWithPinnedFiles(
        _ -> {
          try (RocksDB recovered = DatabaseFiles.openReadOnly(sharedOptions, directory)) {
            return listGroupsBehind(recovered, countsByGroupId).isEmpty()
                ? Optional.empty()
                : Optional.of(
                    DiskException.createDamage(directory, "its files lack acknowledged writes"));
          } catch (IOException | RocksDBException e) {
            return Optional.of(DiskException.wrap(directory, e));
          }
        });
  }

  /** RocksDB neither deletes nor recycles a file during {@code operation}. */
  private <T> T callWithPinnedFiles(Operation<T> operation) throws IOException, RocksDBException {
    synchronized (pinLock) {
      database.disableFileDeletions();
      try {
        return operation.run(database);
      } finally {
        database.enableFileDeletions();
      }
    }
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

  /** Removes deleted entries from the tables and the write-ahead files, beside other calls. */
  void eraseDeletedEntries() {
    try (var compaction = new CompactRangeOptions()) {
      compaction
          .setExclusiveManualCompaction(false)
          .setBottommostLevelCompaction(
              CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
      call(
          opened -> {
            opened.compactRange(opened.getDefaultColumnFamily(), null, null, compaction);
            callWithPinnedFiles(
                _ -> {
                  // Starts a new write-ahead file. A recycled one would keep its old content.
                  flushMemtables();
                  writeAheadFiles.eraseFlushedFiles(opened);
                  return opened;
                });
            writeAheadFiles.forgetDeletedFiles();
            return opened;
          });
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

  /** Flushes first, so that a stopped node needs no write-ahead file. */
  @Override
  public void close() {
    closeLock.writeLock().lock();
    try {
      if (!isClosed && failure.get() == null && files.findDirectoryLoss().isEmpty()) {
        writeAheadFiles.recreateDeletedFiles();
        flushMemtables();
        writeCounts.sync();
      }
    } catch (IOException | RocksDBException e) {
      LOG.warn("Cannot flush the Raft log in directory={}: {}", directory, e.toString());
    } finally {
      closeFiles();
      closeLock.writeLock().unlock();
    }
  }

  private void closeFiles() {
    isClosed = true;
    database.close();
    closeOptions();
    try {
      writeCounts.close();
    } catch (IOException e) {
      LOG.debug("Cannot close the write counts in directory={}", directory, e);
    }
  }

  private void closeOptions() {
    syncedWrite.close();
    options.close();
    writeAheadFiles.close();
  }
}
