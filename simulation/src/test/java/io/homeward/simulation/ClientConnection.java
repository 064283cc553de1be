package io.homeward.simulation;

/** A client's connection, as its gateway sees it. */
final class ClientConnection {
  static final long OPEN = Long.MAX_VALUE;

  private final boolean isCheckedOnce;
  private boolean hasPassedCheck;

  /** When the close reached the gateway. */
  long closedNanos = OPEN;

  ClientConnection(RemovedFence removedFence) {
    isCheckedOnce = removedFence == RemovedFence.REPEATED_CONNECTION_CHECK;
  }

  boolean checkConnected() {
    hasPassedCheck = closedNanos == OPEN || (isCheckedOnce && hasPassedCheck);
    return hasPassedCheck;
  }
}
