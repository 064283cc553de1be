package io.homeward.consensus.disk;

import io.homeward.consensus.store.KeyValueCursor;
import io.homeward.consensus.store.KeyValueReader;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;

/** Runs a query only if it is short and needs no file, so that an event loop may run it. */
public final class CachedRowReader implements KeyValueReader {
  private static final int MAX_ROW_COUNT = 16;

  private static final class AbortedQueryException extends RuntimeException {
    AbortedQueryException() {
      super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }
  }

  private final BufferedRows rows;
  private int rowCount;

  private CachedRowReader(BufferedRows rows) {
    this.rows = rows;
  }

  /**
   * Returns nothing if {@code query} opens a cursor, or reads many rows or one that is not cached.
   */
  public static <T> Optional<T> tryQuery(BufferedRows rows, Function<KeyValueReader, T> query) {
    try {
      return Optional.of(query.apply(new CachedRowReader(rows)));
    } catch (AbortedQueryException _) {
      return Optional.empty();
    }
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    if (++rowCount > MAX_ROW_COUNT) {
      throw new AbortedQueryException();
    }
    try {
      byte[] value = rows.getCached(key);
      // Some versions of RocksDB answer so for a row that may exist.
      if (value != null && value.length == 0) {
        throw new AbortedQueryException();
      }
      return value;
    } catch (RocksDBException _) {
      throw new AbortedQueryException();
    }
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    throw new AbortedQueryException();
  }
}
