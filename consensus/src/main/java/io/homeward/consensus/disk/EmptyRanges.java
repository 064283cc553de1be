package io.homeward.consensus.disk;

import io.homeward.consensus.store.KeyValueBatch;
import io.homeward.consensus.store.Keys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Remembers key ranges in which a scan has found only tombstones, so that later scans jump over
 * them. Compaction removes those tombstones only after seconds. Any thread may call, but only one
 * may write rows. See journal/decisions/version-rows-and-usage.md.
 *
 * <p>Invariant: a range has no row in any state from its sequence number on, including that of a
 * write in progress.
 */
final class EmptyRanges {
  private static final int MAX_RANGE_COUNT = 256;

  /** A range that keeps receiving rows is forgotten, or its pieces would evict all others. */
  private static final int MAX_SPLIT_COUNT = 16;

  /**
   * A snapshot that is older by more batches, or by larger ones, adds no range. That bounds what it
   * holds and checks.
   */
  private static final int MAX_LATER_WRITE_COUNT = 256;

  /** The keys from {@code start} up to, but without, {@code end}. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  private record Range(byte[] start, byte[] end, long sequenceNumber, int splitCount) {}

  private final NavigableMap<byte[], Range> rangesByStart = new TreeMap<>(Arrays::compareUnsigned);
  private final Set<Reader> readers = new HashSet<>();
  private @Nullable KeyValueBatch runningWrite;

  /** Call it before the store applies {@code batch}, which must not change afterwards. */
  synchronized void beginWrite(KeyValueBatch batch) {
    runningWrite = batch;
    readers.forEach(reader -> reader.addLaterWrite(batch));
    removeWrittenKeys(batch);
  }

  synchronized void endWrite() {
    runningWrite = null;
  }

  private void removeWrittenKeys(KeyValueBatch batch) {
    if (batch.findOverflow() != null) {
      rangesByStart.clear();
    } else if (!rangesByStart.isEmpty()) {
      batch.forEachChange(
          (key, value) -> {
            if (value != null) {
              removeKey(key);
            }
          });
    }
  }

  private void removeKey(byte[] key) {
    Map.Entry<byte[], Range> entry = rangesByStart.floorEntry(key);
    if (entry == null || Arrays.compareUnsigned(key, entry.getValue().end()) >= 0) {
      return;
    }
    Range range = entry.getValue();
    rangesByStart.remove(range.start());
    if (range.splitCount() < MAX_SPLIT_COUNT) {
      putRange(new Range(range.start(), key, range.sequenceNumber(), range.splitCount() + 1));
      putRange(
          new Range(
              Keys.getSuccessor(key), range.end(), range.sequenceNumber(), range.splitCount() + 1));
    }
  }

  private void putRange(Range range) {
    if (Arrays.compareUnsigned(range.start(), range.end()) < 0) {
      rangesByStart.put(range.start(), range);
    }
    if (rangesByStart.size() > MAX_RANGE_COUNT) {
      rangesByStart.remove(
          Collections.min(rangesByStart.values(), Comparator.comparingLong(Range::sequenceNumber))
              .start());
    }
  }

  /**
   * A joined range has the later sequence number, so only ranges that every reader may use join.
   */
  private void joinAdjacentRanges() {
    long oldestNumber =
        readers.stream().mapToLong(reader -> reader.sequenceNumber).min().orElse(Long.MAX_VALUE);
    Range previous = null;
    for (Range range : List.copyOf(rangesByStart.values())) {
      if (previous != null
          && Arrays.equals(previous.end(), range.start())
          && Math.max(previous.sequenceNumber(), range.sequenceNumber()) <= oldestNumber) {
        rangesByStart.remove(range.start());
        previous =
            new Range(
                previous.start(),
                range.end(),
                Math.max(previous.sequenceNumber(), range.sequenceNumber()),
                0);
        putRange(previous);
      } else {
        previous = range;
      }
    }
  }

  /**
   * The view of one snapshot. Construct it before the snapshot is taken, so that it misses no
   * write.
   */
  final class Reader implements AutoCloseable {
    private final List<KeyValueBatch> laterWrites = new ArrayList<>();
    private long laterWriteBytes;
    private boolean isOutdated;
    private volatile long sequenceNumber;

    Reader() {
      synchronized (EmptyRanges.this) {
        if (runningWrite != null) {
          addLaterWrite(runningWrite);
        }
        readers.add(this);
      }
    }

    private void addLaterWrite(KeyValueBatch batch) {
      laterWriteBytes += batch.getHeapBytes();
      isOutdated |=
          laterWrites.size() >= MAX_LATER_WRITE_COUNT
              || laterWriteBytes > KeyValueBatch.MAX_HEAP_BYTES
              || batch.findOverflow() != null;
      if (isOutdated) {
        laterWrites.clear();
      } else {
        laterWrites.add(batch);
      }
    }

    void setSequenceNumber(long snapshotSequenceNumber) {
      sequenceNumber = snapshotSequenceNumber;
    }

    /** Returns the first key from {@code key} on that is not known to be absent in the snapshot. */
    byte[] skipEmptyKeys(byte[] key) {
      synchronized (EmptyRanges.this) {
        byte[] next = key;
        for (Map.Entry<byte[], Range> entry = rangesByStart.floorEntry(next);
            entry != null
                && entry.getValue().sequenceNumber() <= sequenceNumber
                && Arrays.compareUnsigned(next, entry.getValue().end()) < 0;
            entry = rangesByStart.floorEntry(next)) {
          next = entry.getValue().end();
        }
        return next;
      }
    }

    /**
     * Returns the start of the first range after {@code key}, or {@code limit} if that is lower.
     */
    byte[] findNextStart(byte[] key, byte[] limit) {
      synchronized (EmptyRanges.this) {
        byte[] start = rangesByStart.higherKey(key);
        return start != null && Arrays.compareUnsigned(start, limit) < 0 ? start : limit;
      }
    }

    /** Records that the snapshot has no row from {@code start} up to {@code end}. */
    void addRange(byte[] start, byte[] end) {
      synchronized (EmptyRanges.this) {
        Map.Entry<byte[], Range> before = rangesByStart.floorEntry(start);
        if (isOutdated) {
          return;
        }
        if (before == null || Arrays.compareUnsigned(before.getValue().end(), start) <= 0) {
          putRange(new Range(start, findNextStart(start, end), sequenceNumber, 0));
          laterWrites.forEach(EmptyRanges.this::removeWrittenKeys);
          joinAdjacentRanges();
        }
      }
    }

    @Override
    public void close() {
      synchronized (EmptyRanges.this) {
        readers.remove(this);
      }
    }
  }
}
