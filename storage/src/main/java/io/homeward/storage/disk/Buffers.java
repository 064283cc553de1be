package io.homeward.storage.disk;

import io.homeward.common.PayloadAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.CompositeByteBuf;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Pooled direct buffers. */
public final class Buffers {

  private Buffers() {}

  public static ByteBuf allocate(int capacity) {
    return PayloadAllocator.INSTANCE.directBuffer(capacity, capacity);
  }

  /** Returns a buffer with the remaining bytes of {@code source}, which it consumes. */
  public static ByteBuf copyOf(ByteBuffer source) {
    return allocate(source.remaining()).writeBytes(source);
  }

  /**
   * Returns the bytes of {@code data}, which it then owns, in one contiguous buffer that keeps
   * little other memory allocated. It copies only a composite, or a slice of a far larger buffer.
   */
  public static ByteBuf compact(ByteBuf data) {
    ByteBuf root = data;
    while (root.unwrap() != null) {
      root = root.unwrap();
    }
    int length = data.readableBytes();
    if (!(root instanceof CompositeByteBuf) && root.capacity() <= length + length / 2) {
      return data;
    }
    ByteBuf copy = allocate(length).writeBytes(data);
    data.release();
    return copy;
  }

  /** Returns an empty buffer that grows by components and never copies them. */
  public static CompositeByteBuf createComposite() {
    return ByteBufAllocator.DEFAULT.compositeDirectBuffer(Integer.MAX_VALUE);
  }

  /** Returns {@code parts} back to back, and takes ownership of them. */
  public static ByteBuf concatenate(List<ByteBuf> parts) {
    return parts.size() == 1 ? parts.getFirst() : createComposite().addComponents(true, parts);
  }

  /** Passes the outcome of {@code read} to {@code result}, or releases it if that is done. */
  public static void forwardOutcome(
      CompletableFuture<ByteBuf> read, CompletableFuture<ByteBuf> result) {
    read.whenComplete(
        (data, failure) -> {
          if (failure != null) {
            result.completeExceptionally(failure);
          } else if (!result.complete(data)) {
            data.release();
          }
        });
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
