package io.homeward.storage.read;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.hash.Hashing;
import io.homeward.protocol.storage.ByteRange;
import io.homeward.protocol.storage.Fragment;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicIntegerArray;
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
  private static final int HISTORY_LENGTH = 1 << 15;
  private static final int COUNT_MASK = 15;

  private record Key(long extentId, long nonce, long offset, long length) {
    static Key create(Fragment fragment, ByteRange range) {
      return new Key(
          fragment.getExtentId(), fragment.getExtentNonce(), range.getOffset(), range.getLength());
    }
  }

  @SuppressWarnings("ArrayRecordComponent") // Entries are neither compared nor changed.
  private record Entry(byte[] bytes, long readNanos) {}

  private final Cache<Key, Entry> smallChunks;
  private final Cache<Key, Entry> largeChunks;

  /** The hashes of recently read chunks, with a count in their low bits. */
  private final AtomicIntegerArray history = new AtomicIntegerArray(HISTORY_LENGTH);

  /** Reads that began by then may have returned erased bytes. */
  private volatile @Nullable Long clearedNanos;

  HotChunkCache(long capacityBytes) {
    smallChunks = createCache(capacityBytes / 2);
    largeChunks = createCache(capacityBytes / 2);
  }

  private static Cache<Key, Entry> createCache(long capacityBytes) {
    return CacheBuilder.newBuilder()
        .concurrencyLevel(1)
        .maximumWeight(capacityBytes)
        .weigher((Key key, Entry _) -> (int) key.length() + ENTRY_OVERHEAD_BYTES)
        .build();
  }

  private Cache<Key, Entry> selectCache(Key key) {
    return key.length() <= MAX_SMALL_BYTES ? smallChunks : largeChunks;
  }

  /** Returns a read-only view of {@code range}, which lies within {@code fragment}. */
  @Nullable ByteBuf findChunk(Fragment fragment, ByteRange range, long nowNanos) {
    Key key = Key.create(fragment, range);
    Entry entry = selectCache(key).getIfPresent(key);
    return entry == null || nowNanos - entry.readNanos() > MAX_AGE.toNanos()
        ? null
        : Unpooled.wrappedBuffer(entry.bytes()).asReadOnly();
  }

  /** May copy the verified {@code bytes} of {@code range}, but never at their first read. */
  void recordRead(Fragment fragment, ByteRange range, ByteBuf bytes, long startNanos) {
    // Without a nonce, the id may be given to another extent after lost commits.
    if (fragment.getExtentNonce() == 0) {
      return;
    }
    Key key = Key.create(fragment, range);
    int readCount = countRead(key);
    // If the large chunks in demand do not fit, a copy at every read would cost more than it saves.
    if (key.length() <= MAX_SMALL_BYTES ? readCount > 1 : readCount == 2) {
      selectCache(key).put(key, new Entry(ByteBufUtil.getBytes(bytes), startNanos));
      Long nanos = clearedNanos;
      if (nanos != null && startNanos - nanos <= 0) {
        selectCache(key).invalidate(key);
      }
    }
  }

  /** Drops every chunk, and those of the reads that are running. */
  void clear(long nowNanos) {
    clearedNanos = nowNanos;
    smallChunks.invalidateAll();
    largeChunks.invalidateAll();
  }

  /** Returns 1 at the first recent read of {@code key}, and then 2 to 15 in rotation. */
  private int countRead(Key key) {
    int hash = Hashing.murmur3_32_fixed().hashInt(key.hashCode()).asInt();
    int first = (hash & ~COUNT_MASK) + 1;
    return COUNT_MASK
        & history.updateAndGet(
            hash & (HISTORY_LENGTH - 1),
            previous -> {
              if ((previous & ~COUNT_MASK) != (hash & ~COUNT_MASK)) {
                return first;
              }
              return (previous & COUNT_MASK) == COUNT_MASK ? first + 1 : previous + 1;
            });
  }
}
