package io.homeward.rpc.pacing;

/** One connection's access to a paced link. Any thread may call it. */
public interface SendBudget {
  /** Returns whether a small frame may leave without waiting, and if so charges it to the link. */
  boolean trySendNow(int sizeBytes);

  /** Returns the most that one grant should cover. */
  int getGrantSize();

  /** Runs {@code onGranted}, on any thread, when {@code sizeBytes} may be sent. */
  void requestGrant(int sizeBytes, Runnable onGranted);
}
