package io.homeward.storage.read;

import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the chunks that a node reads repeatedly on its heap, which saves the call to a storage
 * node. The bytes at an extent's offset never change, so nothing is invalidated. Thread-safe.
 */
final class HotChunkCache {
  /** Deleted bytes must not be served for long, even to a download that began before. */
  static final Duration MAX_AGE = Duration.ofSeconds(30);

  /** Small chunks save far more CPU per byte, so large ones cannot evict them. */
  private static final int MAX_SMALL_BYTES = 256 << 10;

  private static final int ENTRY_OVERHEAD_BYTES = 160;

  /** Above 1, so that a first read is not copied, nor one that equals the chunk it would evict. */
  private static final double MIN_COUNT_ADVANTAGE = 1.25;

  private record Key(long extentId, long nonce, long offset, long length) {
    static Key create(Fragment fragment, ByteRange range) {
      return new Key(
          fragment.getExtentId(), fragment.getExtentNonce(), range.getOffset(), range.getLength());
    }

    long getWeight() {
      return length + ENTRY_OVERHEAD_BYTES;
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Entries are neither compared nor changed.
  private record Entry(byte[] bytes, long readNanos) {
    boolean isExpired(long nowNanos) {
      return nowNanos - readNanos > MAX_AGE.toNanos();
    }
  }

  /** As in TinyLFU, a chunk evicts the least recently used only if it is read more often. */
  private static final class Partition {
    private final SequencedMap<Key, Entry> entries =
        new LinkedHashMap<>(16, 0.75f, /* accessOrder= */ true);
    private final ReadFrequencies frequencies = new ReadFrequencies();
    private long freeBytes;

    /** Reads that began by then may have returned erased bytes. */
    private @Nullable Long clearedNanos;

    Partition(long capacityBytes) {
      freeBytes = capacityBytes;
    }

    synchronized @Nullable Entry findEntry(Key key, long nowNanos) {
      Entry entry = entries.get(key);
      if (entry == null) {
        return null;
      }
      if (entry.isExpired(nowNanos)) {
        removeEntry(key);
        return null;
      }
      frequencies.recordRead(key, nowNanos);
      return entry;
    }

    /** Returns whether the chunk should be added. */
    synchronized boolean recordMiss(Key key, long nowNanos) {
      frequencies.recordRead(key, nowNanos);
      double requiredCount = MIN_COUNT_ADVANTAGE;
      Map.Entry<Key, Entry> eldest = entries.firstEntry();
      if (freeBytes < key.getWeight() && eldest != null && !eldest.getValue().isExpired(nowNanos)) {
        requiredCount += frequencies.getCount(eldest.getKey(), nowNanos);
      }
      return !entries.containsKey(key) && frequencies.getCount(key, nowNanos) >= requiredCount;
    }

    synchronized void clear(long nowNanos) {
      clearedNanos = nowNanos;
      List.copyOf(entries.keySet()).forEach(this::removeEntry);
    }

    synchronized void putEntry(Key key, Entry entry) {
      if (clearedNanos != null && entry.readNanos() - clearedNanos <= 0) {
        return;
      }
      if (entries.put(key, entry) == null) {
        freeBytes -= key.getWeight();
      }
      while (freeBytes < 0) {
        removeEntry(entries.firstEntry().getKey());
      }
    }

    private void removeEntry(Key key) {
      entries.remove(key);
      freeBytes += key.getWeight();
    }
  }

  private final Partition smallChunks;
  private final Partition largeChunks;

  HotChunkCache(long capacityBytes) {
    smallChunks = new Partition(capacityBytes / 2);
    largeChunks = new Partition(capacityBytes / 2);
  }

  private Partition selectPartition(Key key) {
    return key.length() <= MAX_SMALL_BYTES ? smallChunks : largeChunks;
  }

  /** Returns a read-only view of {@code range}, which lies within {@code fragment}. */
  @Nullable ByteBuf findChunk(Fragment fragment, ByteRange range, long nowNanos) {
    Key key = Key.create(fragment, range);
    Entry entry = selectPartition(key).findEntry(key, nowNanos);
    return entry == null ? null : Unpooled.wrappedBuffer(entry.bytes()).asReadOnly();
  }

  /** Drops every chunk, and those of the reads that are running. */
  void clear(long nowNanos) {
    smallChunks.clear(nowNanos);
    largeChunks.clear(nowNanos);
  }

  /** May copy the verified {@code bytes} of a miss, but never at their first read. */
  void recordRead(Fragment fragment, ByteRange range, ByteBuf bytes, long startNanos) {
    Key key = Key.create(fragment, range);
    // Without a nonce, the id may be given to another extent after lost commits.
    if (key.nonce() != 0 && selectPartition(key).recordMiss(key, startNanos)) {
      selectPartition(key).putEntry(key, new Entry(ByteBufUtil.getBytes(bytes), startNanos));
    }
  }
}
