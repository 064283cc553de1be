package io.homeward.rpc.pacing;

/** One connection's access to a paced link. Used only on the thread for which it was created. */
public interface SendBudget {
  /**
   * Returns whether a small frame may leave without waiting, and if so charges it to the link. A
   * budget for calls allows this on any thread.
   */
  boolean trySendNow(int sizeBytes);

  /** Returns whether only the large frames of sheddable calls need turns. */
  default boolean isForCalls() {
    return false;
  }

  /** Gives {@code stream} turns until it has no sendable bytes. Offering it twice is harmless. */
  void offer(PacedStream stream);

  /** Notes that the kernel has resent {@code sizeBytes} of this connection. */
  void recordRetransmission(long sizeBytes);
}
