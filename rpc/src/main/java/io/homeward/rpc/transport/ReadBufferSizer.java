package io.homeward.rpc.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;

/**
 * Sizes one connection's reads. Large ones take whole frames, which then need no copy. TLS keeps
 * the buffer of an incomplete record, so a peer gets them only once it is authenticated.
 */
final class ReadBufferSizer extends DefaultMaxMessagesRecvByteBufAllocator {
  private static final int HANDSHAKE_READ_BYTES = 2 << 10;
  private static final int FRAME_READ_BYTES = 256 << 10;
  private static final int MAX_READS_PER_PASS = 4;

  private int readBytes = HANDSHAKE_READ_BYTES;

  ReadBufferSizer() {
    super(MAX_READS_PER_PASS);
  }

  /** Call it on the channel's loop. */
  void markAuthenticated() {
    readBytes = FRAME_READ_BYTES;
  }

  @Override
  public ExtendedHandle newHandle() {
    return new MaxMessageHandle() {
      @Override
      public int guess() {
        return readBytes;
      }
    };
  }
}
