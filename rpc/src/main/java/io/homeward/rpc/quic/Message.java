package io.homeward.rpc.quic;

/**
 * One frame of a TCP connection that travels in datagrams instead.
 *
 * @param connectionId names that TCP connection at the other end
 * @param frame at most {@link #MAX_FRAME_SIZE} bytes
 * @param sendOverTcp runs at most once, on any thread, if the frame's arrival is not acknowledged.
 *     The frame may have arrived nevertheless.
 */
public record Message(long connectionId, byte[] frame, Runnable sendOverTcp) {
  private static final int HEADER_SIZE = Long.BYTES + Short.BYTES;

  public static final int MAX_FRAME_SIZE = BatchExchange.MAX_BATCH_CONTENT_SIZE - HEADER_SIZE;

  int getEncodedSize() {
    return HEADER_SIZE + frame.length;
  }
}
