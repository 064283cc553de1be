package io.homeward.common;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledUnsafeDirectByteBuf;
import io.netty.util.internal.PlatformDependent;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Allocates the buffers that carry object bytes. Those above 16 KiB, up to 2 MiB, are blocks of
 * {@link HugePages}, reused last in, first out, so that they cause no page faults and are often
 * still cached. Other sizes, and requests beyond the pool's limit, go to Netty's allocators.
 */
public final class PayloadAllocator extends AbstractByteBufAllocator {
  /** All sizes together keep at most about a tenth as much as the direct memory limit. */
  public static final PayloadAllocator INSTANCE =
      new PayloadAllocator(PlatformDependent.maxDirectMemory() / 256);

  private static final int MIN_POOLED_BYTES = (16 << 10) + 1;

  /** Netty's default allocator does not pool larger buffers. */
  private static final int MAX_DEFAULT_POOL_BYTES = 1 << 20;

  private final BlockPool[] pools;

  /** Sizes above 256 KiB get proportionally more than {@code bytesPerSize}. */
  PayloadAllocator(long bytesPerSize) {
    super(/* preferDirect= */ true);
    // Most sizes hold a power of two plus the overhead of TLS records or disk blocks.
    pools =
        IntStream.of(24, 36, 52, 68, 96, 136, 204, 292, 408, 512, 680, 1024, 2048)
            .mapToObj(
                kibibytes ->
                    new BlockPool(kibibytes << 10, bytesPerSize * Math.max(256, kibibytes) / 256))
            .toArray(BlockPool[]::new);
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    BlockPool pool = findPool(capacity);
    ByteBuffer block = pool == null ? null : pool.takeBlock();
    if (pool != null && block != null) {
      return toLeakAwareBuffer(new BlockBuffer(this, pool, block, capacity, maxCapacity));
    }
    ByteBufAllocator allocator =
        capacity <= MAX_DEFAULT_POOL_BYTES
            ? ByteBufAllocator.DEFAULT
            : PooledByteBufAllocator.DEFAULT;
    return allocator.directBuffer(capacity, maxCapacity);
  }

  private @Nullable BlockPool findPool(int capacity) {
    if (capacity >= MIN_POOLED_BYTES && PlatformDependent.hasUnsafe()) {
      for (BlockPool pool : pools) {
        if (capacity <= pool.blockBytes) {
          return pool;
        }
      }
    }
    return null;
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(capacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }

  /** The blocks of one size. */
  private static final class BlockPool {
    final int blockBytes;
    private final Deque<ByteBuffer> freeBlocks = new ArrayDeque<>();
    private long remainingPageCount;

    BlockPool(int blockBytes, long maxBytes) {
      this.blockBytes = blockBytes;
      remainingPageCount = Math.ceilDiv(maxBytes, HugePages.PAGE_BYTES);
    }

    synchronized @Nullable ByteBuffer takeBlock() {
      if (freeBlocks.isEmpty() && remainingPageCount > 0) {
        ByteBuffer page = HugePages.allocatePage();
        remainingPageCount--;
        for (int index = 0; index + blockBytes <= page.capacity(); index += blockBytes) {
          freeBlocks.addLast(page.slice(index, blockBytes));
        }
      }
      return freeBlocks.pollFirst();
    }

    synchronized void releaseBlock(ByteBuffer block) {
      freeBlocks.addFirst(block);
    }
  }

  /** A change of its capacity moves it to unpooled memory, and it keeps its block until the end. */
  private static final class BlockBuffer extends UnpooledUnsafeDirectByteBuf {
    private final BlockPool pool;
    private final ByteBuffer block;

    BlockBuffer(
        ByteBufAllocator allocator,
        BlockPool pool,
        ByteBuffer block,
        int capacity,
        int maxCapacity) {
      super(allocator, block.limit(capacity), maxCapacity);
      this.pool = pool;
      this.block = block;
      clear();
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      pool.releaseBlock(block);
    }
  }
}
