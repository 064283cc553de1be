package io.homeward.consensus.disk;

import io.homeward.consensus.store.EntryCursor;
import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.KeyValueCursor;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatchWithIndex;
import org.rocksdb.WriteOptions;

/**
 * The changes of a batch that is too large for the heap. A log entry is written atomically, and one
 * that an earlier release has logged can change millions of rows.
 */
final class NativeChanges implements KeyValueBatch.Overflow, AutoCloseable {
  private final WriteBatchWithIndex changes = new WriteBatchWithIndex(/* overwriteKey= */ true);
  private final ReadOptions getOptions = new ReadOptions();
  private final RocksDB database;
  private final Function<RocksDBException, UncheckedIOException> reportFailure;

  NativeChanges(RocksDB database, Function<RocksDBException, UncheckedIOException> reportFailure) {
    this.database = database;
    this.reportFailure = reportFailure;
  }

  @Override
  public void accept(byte[] key, byte @Nullable [] value) {
    try {
      if (value == null) {
        changes.delete(key);
      } else {
        changes.put(key, value);
      }
    } catch (RocksDBException e) {
      throw reportFailure.apply(e);
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    try {
      return changes.getFromBatchAndDB(database, getOptions, key);
    } catch (RocksDBException e) {
      throw reportFailure.apply(e);
    }
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    var cursor = new MergedCursor(startKey, endKey);
    cursor.seek(startKey);
    return cursor;
  }

  /** Writes these changes, and those that {@code batch} still has, in one step. */
  void writeAll(KeyValueBatch batch, WriteOptions options) throws RocksDBException {
    batch.forEachChange(this);
    database.write(options, changes);
  }

  @Override
  public void close() {
    changes.close();
    getOptions.close();
  }

  private final class MergedCursor extends EntryCursor {
    private final Slice upperBound;
    private final ReadOptions options;
    private final RocksIterator iterator;

    MergedCursor(byte[] startKey, byte[] endKey) {
      super(startKey, endKey);
      upperBound = new Slice(endKey);
      options = new ReadOptions();
      options.setIterateUpperBound(upperBound);
      iterator = changes.newIteratorWithBase(database.newIterator(options), options);
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key) {
      iterator.seek(key);
      return RocksKeyValueStore.readEntry(iterator, reportFailure);
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey) {
      iterator.next();
      return RocksKeyValueStore.readEntry(iterator, reportFailure);
    }

    @Override
    public void close() {
      iterator.close();
      options.close();
      upperBound.close();
    }
  }
}
