package io.homeward.consensus.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Changes that {@link KeyValueStore#write} applies atomically. Reads see the batch's own changes.
 * Changes are allowed while a cursor is open; it sees those after its position.
 */
public final class KeyValueBatch implements KeyValueReader {
  /** Receives a batch's changes. A null {@code value} is a deletion. */
  @FunctionalInterface
  public interface ChangeConsumer {
    void accept(byte[] key, byte @Nullable [] value);
  }

  private record Change(byte @Nullable [] value) {}

  private static final Change DELETION = new Change(null);

  private final KeyValueReader base;
  private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);

  /** {@code base} must not change while this batch is in use. */
  public KeyValueBatch(KeyValueReader base) {
    this.base = base;
  }

  public void put(byte[] key, byte[] value) {
    changes.put(key, new Change(value));
  }

  public void delete(byte[] key) {
    changes.put(key, DELETION);
  }

  /** Passes the last change of each key to {@code consumer}, in key order. */
  public void forEachChange(ChangeConsumer consumer) {
    changes.forEach((key, change) -> consumer.accept(key, change.value()));
  }

  @Override
  public byte @Nullable [] get(byte[] key) {
    Change change = changes.get(key);
    return change == null ? base.get(key) : change.value();
  }

  @Override
  public KeyValueCursor openCursor(byte[] startKey, byte[] endKey) {
    return new MergingCursor(startKey, endKey);
  }

  private final class MergingCursor extends EntryCursor {
    private final KeyValueCursor baseCursor;

    MergingCursor(byte[] startKey, byte[] endKey) {
      super(startKey, endKey);
      baseCursor = base.openCursor(startKey, endKey);
      setEntry(merge(changes.ceilingEntry(startKey)));
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findCeiling(byte[] key) {
      baseCursor.seek(key);
      return merge(changes.ceilingEntry(key));
    }

    @Override
    protected Map.@Nullable Entry<byte[], byte[]> findHigher(byte[] currentKey) {
      skipBaseKey(currentKey);
      return merge(changes.higherEntry(currentKey));
    }

    private Map.@Nullable Entry<byte[], byte[]> merge(
        Map.@Nullable Entry<byte[], Change> firstChange) {
      var change = firstChange;
      while (change != null && isBeforeEnd(change.getKey()) && !isAfterBase(change.getKey())) {
        byte[] value = change.getValue().value();
        if (value != null) {
          return Map.entry(change.getKey(), value);
        }
        skipBaseKey(change.getKey());
        change = changes.higherEntry(change.getKey());
      }
      return baseCursor.isValid() ? Map.entry(baseCursor.getKey(), baseCursor.getValue()) : null;
    }

    private boolean isAfterBase(byte[] key) {
      return baseCursor.isValid() && Arrays.compareUnsigned(key, baseCursor.getKey()) > 0;
    }

    private void skipBaseKey(byte[] key) {
      if (baseCursor.isValid() && Arrays.equals(baseCursor.getKey(), key)) {
        baseCursor.next();
      }
    }

    @Override
    public void close() {
      baseCursor.close();
    }
  }
}
