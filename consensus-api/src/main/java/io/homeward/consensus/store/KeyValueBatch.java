package io.homeward.consensus.store;

import java.util.Arrays;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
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

  /** Holds changes outside the heap. Reads see them on top of the batch's base. */
  public interface Overflow extends ChangeConsumer, KeyValueReader {}

  /** Beyond this, a batch that can open an {@link Overflow} moves its changes there. */
  public static final long MAX_HEAP_BYTES = 16 << 20;

  private static final int CHANGE_OVERHEAD_BYTES = 96;

  private record Change(byte @Nullable [] value) {}

  private static final Change DELETION = new Change(null);

  private final @Nullable Supplier<Overflow> openOverflow;
  private final NavigableMap<byte[], Change> changes = new TreeMap<>(Arrays::compareUnsigned);
  private KeyValueReader base;
  private @Nullable Overflow overflow;
  private long heapBytes;
  private int openCursorCount;

  /** {@code base} must not change while this batch is in use. */
  public KeyValueBatch(KeyValueReader base) {
    this(base, null);
  }

  public KeyValueBatch(KeyValueReader base, @Nullable Supplier<Overflow> openOverflow) {
    this.base = base;
    this.openOverflow = openOverflow;
  }

  public void put(byte[] key, byte[] value) {
    addChange(key, new Change(value));
  }

  public void delete(byte[] key) {
    addChange(key, DELETION);
  }

  /** Estimates the heap that the changes take. */
  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the holder of the changes that precede those of {@link #forEachChange}, if any. */
  public @Nullable Overflow findOverflow() {
    return overflow;
  }

  private void addChange(byte[] key, Change change) {
    heapBytes += estimateBytes(key, change) - estimateBytes(key, changes.put(key, change));
    if (heapBytes > MAX_HEAP_BYTES && openCursorCount == 0 && openOverflow != null) {
      overflow = overflow == null ? openOverflow.get() : overflow;
      base = overflow;
      forEachChange(overflow);
      changes.clear();
      heapBytes = 0;
    }
  }

  private static int estimateBytes(byte[] key, @Nullable Change change) {
    return change == null
        ? 0
        : CHANGE_OVERHEAD_BYTES + key.length + (change.value() == null ? 0 : change.value().length);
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
    return mergeCursor(base.openCursor(startKey, endKey), startKey, endKey);
  }

  /** Returns whether {@link #forEachChange} has {@code key}. */
  public boolean hasChange(byte[] key) {
    return changes.containsKey(key);
  }

  /** Takes over {@code baseCursor}, which is new and has this range, and adds the changes to it. */
  public KeyValueCursor mergeCursor(KeyValueCursor baseCursor, byte[] startKey, byte[] endKey) {
    return new MergingCursor(baseCursor, startKey, endKey);
  }

  private final class MergingCursor extends EntryCursor {
    private final KeyValueCursor baseCursor;

    MergingCursor(KeyValueCursor baseCursor, byte[] startKey, byte[] endKey) {
      super(startKey, endKey);
      this.baseCursor = baseCursor;
      openCursorCount++;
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
      openCursorCount--;
      baseCursor.close();
    }
  }
}
