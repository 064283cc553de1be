package io.homeward.consensus.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NoSuchElementException;
import org.jspecify.annotations.Nullable;

/** A cursor that holds its current entry and enforces the bounds of its range. */
public abstract class EntryCursor implements KeyValueCursor {
  private final byte[] startKey;
  private final byte[] endKey;
  private Map.@Nullable Entry<byte[], byte[]> entry;

  protected EntryCursor(byte[] startKey, byte[] endKey) {
    this.startKey = startKey;
    this.endKey = endKey;
  }

  /** Returns the first entry at or after {@code key}. */
  protected abstract Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key);

  /** Returns the entry that follows the current one. */
  protected abstract Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey);

  protected final boolean isBeforeEnd(byte[] key) {
    return Arrays.compareUnsigned(key, endKey) < 0;
  }

  protected final void setEntry(Map.@Nullable Entry<byte[], byte[]> found) {
    entry = found != null && isBeforeEnd(found.getKey()) ? found : null;
  }

  @Override
  public final boolean isValid() {
    return entry != null;
  }

  @Override
  public final byte[] getKey() {
    return getEntry().getKey();
  }

  @Override
  public final byte[] getValue() {
    return getEntry().getValue();
  }

  @Override
  public final void next() {
    setEntry(findHigher(getKey()));
  }

  @Override
  public final void seek(byte[] key) {
    setEntry(findCeiling(Arrays.compareUnsigned(key, startKey) < 0 ? startKey : key));
  }

  private Map.Entry<byte[], byte[]> getEntry() {
    if (entry == null) {
      throw new NoSuchElementException("The cursor has passed the end of its range");
    }
    return entry;
  }
}
