package io.homeward.consensus.disk;

import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import io.homeward.consensus.store.EntryCursor;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import io.homeward.consensus.store.KeyValueStore;
import io.homeward.consensus.store.Keys;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Phaser;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.rocksdb.Checkpoint;
import org.rocksdb.CompactRangeOptions;
import org.rocksdb.FlushOptions;
import org.rocksdb.Options;
import org.rocksdb.ReadOptions;
import org.rocksdb.ReadTier;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Snapshot;
import org.rocksdb.Status;
import org.rocksdb.WriteBatch;
import org.rocksdb.WriteOptions;

/**
 * A state machine's rows. They bypass the write-ahead log: a crash returns the store to the end of
 * an earlier batch, and the Raft log supplies the rest.
 */
public final class RocksKeyValueStore implements KeyValueStore, AutoCloseable {
  /** To the time of the last {@link #eraseDeletedRows}. */
  private static final byte[] ERASURE_TIME_KEY = {Keys.RESERVED_PREFIX, 1};

  /** A snapshot's cursor that passes more deleted rows in one step uses {@link EmptyRanges}. */
  private static final long MAX_SKIPPED_ROW_COUNT = 1000;

  /** One that passes this many outside those ranges also starts a flush. */
  private static final long FLUSHING_SKIPPED_ROW_COUNT = 10_000;

  /** Bounds the time that a write spends on finding the range that it has emptied. */
  private static final long WRITE_SKIPPED_ROW_COUNT = 5000;

  private static final int MIN_PREFETCHED_SEEK_COUNT = 32;

  private static final double MAX_SCAN_FLUSHES_PER_SECOND = 0.1;
  private static final Duration SNAPSHOT_POLL_INTERVAL = Duration.ofMillis(10);

  private final RateLimiter scanFlushes = RateLimiter.create(MAX_SCAN_FLUSHES_PER_SECOND);
  private final EmptyRanges emptyRanges = new EmptyRanges();
  private final DeletionCounter deletions = new DeletionCounter();
  private final Path directory;
  private final Consumer<DiskException> onFailure;
  private final RocksDB database;
  private final DatabaseFiles files;
  private final WriteOptions writeOptions;
  private final WriteBatch writeBatch;
  private final ReadOptions cacheOnlyOptions;
  private final CompactRangeOptions erasureOptions;

  /** Has one party for the store, and one for each open snapshot or running erasure. */
  private final Phaser users = new Phaser(1);

  private boolean isClosed;

  /** {@code onFailure} is told of each failure before it is thrown, on the caller's thread. */
  RocksKeyValueStore(Options options, Path directory, Consumer<DiskException> onFailure)
      throws RocksDBException {
    this.directory = directory;
    this.onFailure = onFailure;
    database = RocksDB.open(options, directory.toString());
    files = new DatabaseFiles(directory, this::listTables);
    writeOptions = new WriteOptions().setDisableWAL(true);
    writeBatch = new WriteBatch();
    cacheOnlyOptions = new ReadOptions().setReadTier(ReadTier.BLOCK_CACHE_TIER);
    erasureOptions =
        new CompactRangeOptions()
            .setExclusiveManualCompaction(false)
            .setBottommostLevelCompaction(
                CompactRangeOptions.BottommostLevelCompaction.kForceOptimized);
  }

  Path getDirectory() {
    return directory;
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return database.get(key);
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    return openCursor(startKey, endKey, new ReadOptions(), /* snapshot= */ null);
  }

  /** Returns whether {@link #get} would read no file. */
  public boolean isCached(byte[] key) {
    try {
      getCached(key);
      return true;
    } catch (RocksDBException _) {
      return false;
    }
  }

  /** Like {@link #get}, but fails instead of reading a file, and reports no failure. */
  byte @Nullable [] getCached(byte[] key) throws RocksDBException {
    return database.get(cacheOnlyOptions, key);
  }

  /** Returns the present rows, for one other thread to read beside later writes. */
  public RowSnapshot openSnapshot() {
    return new RowSnapshot();
  }

  private KeyValueCursor openCursor(
      byte[] startKey, byte[] endKey, ReadOptions readOptions, @Nullable RowSnapshot snapshot) {
    var cursor = new RocksCursor(startKey, endKey, readOptions, snapshot);
    try {
      cursor.seek(startKey);
    } catch (RuntimeException e) {
      cursor.close();
      throw e;
    }
    return cursor;
  }

  @Override
  public KeyValueBatch createBatch() {
    return new KeyValueBatch(this, this::openOverflow);
  }

  KeyValueBatch.Overflow openOverflow() {
    return new NativeChanges(database, this::reportFailure);
  }

  @Override
  public void write(KeyValueBatch batch) {
    emptyRanges.beginWrite(batch);
    try (var overflow = (NativeChanges) batch.findOverflow()) {
      if (overflow == null) {
        batch.forEachChange(this::addChange);
        database.write(writeOptions, writeBatch);
      } else {
        overflow.writeAll(batch, writeOptions);
      }
    } catch (RocksDBException e) {
      throw reportFailure(e);
    } finally {
      writeBatch.clear();
      emptyRanges.endWrite();
    }
    for (byte[] key = deletions.pollLowestKey(); key != null; key = deletions.pollLowestKey()) {
      try (RowSnapshot snapshot = openSnapshot()) {
        snapshot.recordEmptyRange(key);
      }
    }
  }

  /** Returns the size of the table files. Any thread may call it, also after {@link #close}. */
  public long getSizeBytes() {
    return readProperty("rocksdb.live-sst-files-size");
  }

  /** Like {@link #getSizeBytes}, for the changes that are not flushed yet. */
  long getBufferedBytes() {
    return readProperty("rocksdb.cur-size-all-mem-tables");
  }

  synchronized long readProperty(String name) {
    try {
      return isClosed ? 0 : Long.parseLong(database.getProperty(name));
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  /**
   * Writes a synced copy, mostly of hard links, to the new directory {@code target}. It may run
   * beside writes, and includes at least those that came before the call.
   */
  public void createCheckpoint(Path target) {
    try (Checkpoint checkpoint = Checkpoint.create(database)) {
      checkpoint.createCheckpoint(target.toString());
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  /** Returns the time of the last erasure. Rows without one record {@code nowMillis} as that. */
  public long loadErasureMillis(long nowMillis) {
    byte[] stored = get(ERASURE_TIME_KEY);
    if (stored != null) {
      return Longs.fromByteArray(stored);
    }
    try {
      database.put(writeOptions, ERASURE_TIME_KEY, Longs.toByteArray(nowMillis));
      return nowMillis;
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  /**
   * Rewrites every table and the manifest without the rows that were deleted or replaced before the
   * call. It blocks, may run beside writes, and ends early at {@link #close}.
   */
  void eraseDeletedRows(long nowMillis) {
    synchronized (this) {
      if (isClosed) {
        return;
      }
      users.register();
    }
    try (FlushOptions flush = new FlushOptions().setWaitForFlush(true)) {
      // A compaction keeps every row that a snapshot can read.
      awaitEarlierSnapshots();
      database.compactRange(database.getDefaultColumnFamily(), null, null, erasureOptions);
      // The manifest names the first and last key of the replaced tables until the next flush.
      database.put(writeOptions, ERASURE_TIME_KEY, Longs.toByteArray(nowMillis));
      database.flush(flush);
      // A cursor keeps the replaced tables from being deleted.
      awaitEarlierSnapshots();
    } catch (RocksDBException e) {
      if (!erasureOptions.canceled()) {
        throw reportFailure(e);
      }
    } finally {
      users.arriveAndDeregister();
    }
  }

  /** Blocks until every snapshot that precedes the latest write is closed. */
  private void awaitEarlierSnapshots() throws RocksDBException {
    long latestSequence = database.getLatestSequenceNumber();
    while (true) {
      // The property is 0 without a snapshot.
      long oldestSequence = database.getLongProperty("rocksdb.oldest-snapshot-sequence");
      if (oldestSequence == 0 || oldestSequence >= latestSequence) {
        return;
      }
      Uninterruptibles.sleepUninterruptibly(SNAPSHOT_POLL_INTERVAL);
    }
  }

  /** Waits until every snapshot is closed. */
  @Override
  public void close() {
    synchronized (this) {
      if (!isClosed) {
        erasureOptions.setCanceled(true);
      }
      isClosed = true;
    }
    users.arriveAndAwaitAdvance();
    database.close();
    writeBatch.close();
    writeOptions.close();
    cacheOnlyOptions.close();
    erasureOptions.close();
  }

  /** Returns the live table files, or none after {@link #close}. Any thread may call it. */
  synchronized List<Path> listTables() {
    return isClosed
        ? List.of()
        : database.getLiveFilesMetaData().stream().map(TableFiles::getPath).toList();
  }

  /** Reports a failure if the open store's files are gone. Any thread may call it. */
  void failIfLost() {
    files
        .findLoss()
        // Tested after the stat, because a replica closes its rows before it moves or deletes them.
        .filter(_ -> isOpen())
        .map(loss -> DiskException.createLoss("The directory of the index's rows", loss))
        .ifPresent(onFailure);
  }

  synchronized boolean isOpen() {
    return !isClosed;
  }

  private UncheckedIOException reportFailure(RocksDBException cause) {
    DiskException failure = DiskException.wrap(directory, cause);
    onFailure.accept(failure);
    return new UncheckedIOException(failure);
  }

  /**
   * Compaction removes runs of tombstones only from table files, and a quiet store could keep them
   * in its memtables until the next erasure. See journal/decisions/version-rows-and-usage.md.
   */
  private void flushTombstones() {
    if (scanFlushes.tryAcquire()) {
      try (var flush = new FlushOptions().setWaitForFlush(false).setAllowWriteStall(true)) {
        database.flush(flush);
      } catch (RocksDBException e) {
        throw reportFailure(e);
      }
    }
  }

  private void addChange(byte[] key, byte @Nullable [] value) {
    try {
      if (value == null) {
        writeBatch.delete(key);
        deletions.countDeletion(key);
      } else {
        writeBatch.put(key, value);
      }
    } catch (RocksDBException e) {
      throw reportFailure(e);
    }
  }

  /** The rows at one moment. It must be closed exactly once. */
  public final class RowSnapshot implements KeyValueReader, AutoCloseable {
    private final EmptyRanges.Reader knownRanges = emptyRanges.new Reader();
    private final Snapshot snapshot = database.getSnapshot();

    private RowSnapshot() {
      users.register();
      knownRanges.setSequenceNumber(snapshot.getSequenceNumber());
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
      try (var readOptions = new ReadOptions()) {
        return database.get(readOptions.setSnapshot(snapshot), key);
      } catch (RocksDBException e) {
        throw reportFailure(e);
      }
    }

    @Override
    public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
      return RocksKeyValueStore.this.openCursor(
          startKey,
          endKey,
          new ReadOptions()
              .setSnapshot(snapshot)
              .setMaxSkippableInternalKeys(MAX_SKIPPED_ROW_COUNT),
          this);
    }

    /**
     * Returns the first key with a row from {@code startKey} on, and remembers the gap before it.
     */
    private byte @Nullable [] crossTombstones(byte[] startKey, byte[] endKey) {
      byte[] key = knownRanges.skipEmptyKeys(startKey);
      while (Arrays.compareUnsigned(key, endKey) < 0) {
        byte[] limit = knownRanges.findNextStart(key, endKey);
        byte[] end = findGapEnd(key, limit, FLUSHING_SKIPPED_ROW_COUNT).orElse(null);
        if (end == null) {
          flushTombstones();
          end = findGapEnd(key, limit, /* maxSkippedCount= */ 0).orElseThrow();
        }
        knownRanges.addRange(key, end);
        if (!Arrays.equals(end, limit)) {
          return end;
        }
        key = knownRanges.skipEmptyKeys(limit);
      }
      return null;
    }

    /** Spares the first scan after a mass delete its tombstones. */
    private void recordEmptyRange(byte[] deletedKey) {
      byte[] key = knownRanges.skipEmptyKeys(deletedKey);
      byte[] limit = knownRanges.findNextStart(key, Keys.getPrefixEnd(new byte[] {deletedKey[0]}));
      if (Arrays.compareUnsigned(key, limit) < 0) {
        findGapEnd(key, limit, WRITE_SKIPPED_ROW_COUNT)
            .ifPresent(end -> knownRanges.addRange(key, end));
      }
    }

    /**
     * Returns the first key with a row, or else {@code endKey}. Returns nothing after {@code
     * maxSkippedCount} tombstones, unless that is 0.
     */
    private Optional<byte[]> findGapEnd(byte[] startKey, byte[] endKey, long maxSkippedCount) {
      try (var upperBound = new Slice(endKey);
          var options = new ReadOptions();
          RocksIterator iterator =
              database.newIterator(
                  options
                      .setSnapshot(snapshot)
                      .setIterateUpperBound(upperBound)
                      .setMaxSkippableInternalKeys(maxSkippedCount))) {
        iterator.seek(startKey);
        if (hasReachedSkipLimit(iterator)) {
          return Optional.empty();
        }
        Map.Entry<byte[], byte[]> entry = readEntry(iterator);
        return Optional.of(entry == null ? endKey : entry.getKey());
      }
    }

    @Override
    public void close() {
      knownRanges.close();
      database.releaseSnapshot(snapshot);
      users.arriveAndDeregister();
    }
  }

  private static boolean hasReachedSkipLimit(RocksIterator iterator) {
    if (iterator.isValid()) {
      return false;
    }
    try {
      iterator.status();
      return false;
    } catch (RocksDBException e) {
      return e.getStatus() != null && e.getStatus().getCode() == Status.Code.Incomplete;
    }
  }

  private Map.@Nullable Entry<byte[], byte[]> readEntry(RocksIterator iterator) {
    return readEntry(iterator, this::reportFailure);
  }

  static Map.@Nullable Entry<byte[], byte[]> readEntry(
      RocksIterator iterator, Function<RocksDBException, UncheckedIOException> reportFailure) {
    if (iterator.isValid()) {
      return Map.entry(iterator.key(), iterator.value());
    }
    try {
      // A read error also invalidates the iterator, and must not pass for the end of the range.
      iterator.status();
    } catch (RocksDBException e) {
      throw reportFailure.apply(e);
    }
    return null;
  }

  private final class RocksCursor extends EntryCursor {
    private final byte[] endKey;
    private final Slice upperBound;
    private final ReadOptions readOptions;
    private final RocksIterator iterator;

    /** Only a snapshot's cursor has a limit on skipped rows. */
    private final @Nullable RowSnapshot snapshot;

    private @Nullable SeekPrefetcher prefetcher;

    RocksCursor(
        byte[] startKey, byte[] endKey, ReadOptions ownedOptions, @Nullable RowSnapshot snapshot) {
      super(startKey, endKey);
      this.endKey = endKey;
      this.snapshot = snapshot;
      // Without the bound, the iterator would skip every tombstone beyond the range.
      upperBound = new Slice(endKey);
      readOptions = ownedOptions.setIterateUpperBound(upperBound);
      iterator = database.newIterator(readOptions);
    }

    @Override
    public void announceSeeks(int seekCount, UnaryOperator<byte[]> getNextTarget) {
      if (snapshot != null && seekCount >= MIN_PREFETCHED_SEEK_COUNT) {
        prefetcher =
            new PrefetchThreads(database, users).createPrefetcher(endKey, seekCount, getNextTarget);
      }
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key) {
      if (prefetcher == null || !isValid()) {
        return seekEntry(key);
      }
      long startNanos = System.nanoTime();
      Map.Entry<byte[], byte[]> entry = seekEntry(key);
      if (entry != null) {
        prefetcher.recordSeek(getKey(), entry.getKey(), System.nanoTime() - startNanos);
      }
      return entry;
    }

    private Map.@Nullable Entry<byte[], byte[]> seekEntry(byte[] key) {
      byte[] firstKey = snapshot == null ? key : snapshot.knownRanges.skipEmptyKeys(key);
      if (!isBeforeEnd(firstKey)) {
        return null;
      }
      iterator.seek(firstKey);
      return snapshot != null && hasReachedSkipLimit(iterator)
          ? seekPastTombstones(snapshot, firstKey)
          : readEntry(iterator);
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey) {
      if (!iterator.isValid()) {
        return findCeiling(Keys.getSuccessor(currentKey));
      }
      iterator.next();
      return snapshot != null && hasReachedSkipLimit(iterator)
          ? seekPastTombstones(snapshot, Keys.getSuccessor(currentKey))
          : readEntry(iterator);
    }

    private Map.@Nullable Entry<byte[], byte[]> seekPastTombstones(RowSnapshot rows, byte[] key) {
      byte[] found = rows.crossTombstones(key, endKey);
      if (found == null) {
        return null;
      }
      iterator.seek(found);
      // Writes of this key after the snapshot can exceed the limit too.
      return hasReachedSkipLimit(iterator)
          ? Map.entry(found, Objects.requireNonNull(rows.get(found)))
          : readEntry(iterator);
    }

    @Override
    public void close() {
      if (prefetcher != null) {
        prefetcher.stop();
      }
      iterator.close();
      readOptions.close();
      upperBound.close();
    }
  }
}
