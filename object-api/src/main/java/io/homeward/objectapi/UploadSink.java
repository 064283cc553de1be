package io.homeward.objectapi;

import com.google.protobuf.ByteString;
import io.homeward.protocol.object.Checksum;
import io.netty.buffer.ByteBuf;
import java.util.concurrent.CompletableFuture;

/**
 * Receives the body of an admitted upload. The caller ends it with exactly one of {@link #commit}
 * and {@link #abort}, also after a failed write.
 *
 * @param <T> the description of what was stored
 */
public interface UploadSink<T> {
  /**
   * Appends bytes, and takes over the caller's reference to them. Buffers are slices of socket
   * reads, of any size, so a sink that holds small ones for long should copy them.
   *
   * <p>The future completes when the sink wants more, and is normally complete already. The caller
   * stops reading from the socket until then, but still writes what it has read, and may commit.
   */
  CompletableFuture<Void> write(ByteBuf bytes);

  /**
   * Makes the bytes durable and commits them. The caller has verified the client's digests.
   *
   * @param checksum the default instance if the client asked for none
   */
  CompletableFuture<T> commit(ByteString md5, Checksum checksum);

  /** Discards the upload. */
  void abort();
}
