package io.homeward.storage.disk;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pooled direct buffers. Netty's default allocator does not pool those above 1 MiB. */
public final class Buffers {
  private Buffers() {}

  public static ByteBuf allocate(int capacity) {
    return PooledByteBufAllocator.DEFAULT.directBuffer(capacity, capacity);
  }

  /** Returns an empty buffer whose index 0 is at a multiple of {@link Disk#ALIGNMENT}. */
  public static ByteBuf allocateAligned(int capacity) {
    ByteBuf buffer = allocate(capacity + Disk.ALIGNMENT);
    int misalignment = buffer.nioBuffer(0, 1).alignmentOffset(0, Disk.ALIGNMENT);
    return buffer.slice(Disk.ALIGNMENT - misalignment, capacity).clear();
  }

  /** Returns an empty buffer that grows by components and never copies them. */
  public static CompositeByteBuf createComposite() {
    return PooledByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
  }

  /** Returns {@code parts} back to back, and takes ownership of them. */
  public static ByteBuf concatenate(List<ByteBuf> parts) {
    return parts.size() == 1 ? parts.getFirst() : createComposite().addComponents(true, parts);
  }

  /** Returns all buffers in order. At the first failure it fails, and releases the others. */
  public static CompletableFuture<List<ByteBuf>> collectAll(
      List<CompletableFuture<ByteBuf>> futures) {
    var result = new CompletableFuture<List<ByteBuf>>();
    for (CompletableFuture<ByteBuf> future : futures) {
      future.whenComplete(
          (_, failure) -> {
            if (failure != null && result.completeExceptionally(failure)) {
              futures.forEach(other -> other.thenAccept(ByteBuf::release));
            }
          });
    }
    CompletableFuture.allOf(futures.toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> result.complete(futures.stream().map(CompletableFuture::join).toList()));
    return result;
  }
}
