package io.homeward.operations.erase;

import java.util.concurrent.CompletableFuture;

/** Advances one shard or node through a step of an erasure, by one call at a time. */
@FunctionalInterface
interface Probe {
  /**
   * What a call has found.
   *
   * @param blocker what the step waits for, or empty if it is done
   * @param progress differs from the previous value unless the step is stuck
   * @param hasNextPage whether the next call should follow without a pause
   */
  record State(String blocker, Object progress, boolean hasNextPage) {
    static final State DONE = new State("", "", false);

    static State createWaiting(String blocker, Object progress) {
      return new State(blocker, progress, false);
    }

    /** A wait that cannot get stuck. */
    static State createWorking(String blocker) {
      return createWaiting(blocker, new Object());
    }

    static State createScanning(long cursor) {
      return cursor == 0 ? DONE : new State("it is being scanned", cursor, true);
    }
  }

  /** Runs on the scheduler of the admin API's clients. */
  CompletableFuture<State> poll();
}
