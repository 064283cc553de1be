package io.homeward.rpc.pacing;

/** Bytes that wait for their turn on a link. Used only on the thread of its {@link SendBudget}. */
public interface PacedStream {
  /** Returns 0 while the socket is full, since bytes that wait there would become a burst. */
  long getSendableBytes();

  /** Writes {@code sizeBytes}, which are at most the sendable bytes. */
  void send(int sizeBytes);
}
