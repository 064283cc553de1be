package io.homeward.rpc.pacing;

/** Bytes that wait for their turn on a link. Used only on the thread of its {@link SendBudget}. */
public interface PacedStream {
  /** Returns 0 while the socket is full, since bytes that wait there would become a burst. */
  long getSendableBytes();

  /**
   * Returns how long the next bytes have waited if they are urgent, or else 0. Urgent bytes belong
   * to a large frame whose call times out within seconds.
   */
  default long getUrgentWaitNanos(long nowNanos) {
    return 0;
  }

  /** Returns the sendable bytes up to the end of the next frame. */
  default long getNextFrameBytes() {
    return getSendableBytes();
  }

  /** Writes {@code sizeBytes}, which are at most the sendable bytes. */
  void send(int sizeBytes);
}
