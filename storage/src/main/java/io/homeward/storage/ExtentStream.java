package io.homeward.storage;

import io.homeward.storage.disk.Buffers;
import io.netty.buffer.ByteBuf;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Bytes that are read ahead of their consumer by a bounded amount. Use it on its scheduler. */
public interface ExtentStream extends AutoCloseable {
  /** Returns whether {@link #readNext} has more bytes to return. */
  boolean hasNext();

  /**
   * Returns the next chunk, of 1 byte to 1 MiB, which the caller releases. One call may be
   * outstanding. It fails with a {@link StorageException} if no good copy is reachable, or after 55
   * s.
   */
  CompletableFuture<ByteBuf> readNext();

  /** Like {@link #readNext}, for all remaining chunks together. */
  default CompletableFuture<ByteBuf> readRemaining() {
    CompletableFuture<ByteBuf> first = readNext();
    return first.thenCompose(
        _ ->
            hasNext()
                ? Buffers.collectAll(List.of(first, readRemaining()))
                    .thenApply(Buffers::concatenate)
                : first);
  }

  /** Frees what was read ahead, and fails an outstanding call. Required after a failure too. */
  @Override
  void close();
}
