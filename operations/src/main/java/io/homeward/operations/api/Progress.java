package io.homeward.operations.api;

import org.jspecify.annotations.Nullable;

/**
 * The result of one step of an online operation. The caller repeats the step until it is done. All
 * durable state is in the cluster map and the index, so any caller can resume at any node.
 *
 * @param checkpoint to pass to the next step; losing it costs only time
 * @param nodeToRestart in a rolling restart, the node that the caller must restart now
 */
public record Progress(
    boolean isDone, String message, long checkpoint, @Nullable RestartTarget nodeToRestart) {

  /** A process to restart. The same {@code bootId} may be named by several steps. */
  public record RestartTarget(String name, String host, long bootId) {}

  public static Progress createDone(String message) {
    return new Progress(true, message, 0, null);
  }

  public static Progress createRunning(String message) {
    return createRunning(message, 0);
  }

  public static Progress createRunning(String message, long checkpoint) {
    return new Progress(false, message, checkpoint, null);
  }
}
