package io.homeward.s3.wire;

import io.netty.buffer.ByteBuf;
import java.net.SocketAddress;
import java.util.concurrent.CompletableFuture;

/** The body of a request, which stays in the socket until it is asked for. */
public interface RequestBody {
  /** Receives consecutive pieces of a body. */
  interface Consumer {
    /** The result of {@link #accept} that asks for more at once. */
    CompletableFuture<Void> READY = CompletableFuture.completedFuture(null);

    /**
     * Takes bytes that it must retain in order to keep them. More are delivered once the future
     * completes. An exception or a failed future ends the body.
     */
    CompletableFuture<Void> accept(ByteBuf bytes);
  }

  /**
   * Sends {@code 100 Continue} if the client waits for it, and streams the body to {@code
   * consumer}. The future fails if the consumer does, or if the client stalls or disconnects.
   */
  CompletableFuture<Void> read(Consumer consumer);

  /** Returns whether the client's connection is still open. */
  boolean isConnected();

  /** Returns the address of the client's end of the connection. */
  SocketAddress getClientAddress();

  /** Returns how many bytes the consumer has been given, with any aws-chunked framing. */
  long getReceivedBytes();

  /** Returns whether the request arrived over TLS. */
  boolean isEncrypted();

  /** Returns whether the connection's server certificate lists {@code hostName} literally. */
  boolean isCertificateName(String hostName);

  /**
   * Sets the memory that the request holds until it is answered, or throws SlowDown. While the body
   * is incomplete, it fails with SlowDown if other requests need that memory.
   *
   * @param accessKeyId the authenticated key, or an empty string
   */
  void reserveMemory(String accessKeyId, long totalBytes);

  /** Adds to the memory of a request whose body is complete, or throws SlowDown. */
  void reserveAdditionalMemory(String accessKeyId, long byteCount);

  /** Keeps other requests from taking the reserved memory. */
  void pinMemory();

  /** Throws SlowDown if slow clients hold too much memory to start another large response. */
  void admitDownload();

  /** Records that admission has refused the request on arrival, so that its answer may be paced. */
  void markShed();
}
