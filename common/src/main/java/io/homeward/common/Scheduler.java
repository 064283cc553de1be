package io.homeward.common;

import java.time.Duration;
import java.util.OptionalLong;
import java.util.concurrent.Executor;

/**
 * One thread with a clock. State that belongs to a scheduler needs no locks. Protocol logic takes
 * its scheduler as a parameter, so that a seeded simulation can run it. Tasks must not block.
 */
public interface Scheduler extends Executor {
  /** Returns a monotonic time that is comparable only within this process. */
  long getNanoTime();

  /** Returns the wall clock, for timestamps that users see. Safety never depends on it. */
  long getEpochMillis();

  /** Returns whether {@link #getEpochMillis} may stamp stored data. */
  default boolean isWallClockConfirmed() {
    return true;
  }

  /**
   * Returns a time that every known wall clock has passed, which is the only time by which data may
   * be deleted. It is empty while the clocks disagree or have jumped.
   */
  default OptionalLong findAgreedEpochMillis() {
    return OptionalLong.of(getEpochMillis());
  }

  /** Returns whether the caller runs on this scheduler's thread. */
  boolean isCurrentThread();

  /** Fails unless the caller runs on this scheduler's thread, which owns {@code subject}. */
  default void checkOwnership(String subject) {
    if (!isCurrentThread()) {
      throw new IllegalStateException(
          "thread=%s does not own %s".formatted(Thread.currentThread().getName(), subject));
    }
  }

  /** Runs {@code task} once after {@code delay}. */
  Cancellable schedule(Duration delay, Runnable task);

  /**
   * Runs {@code task} repeatedly, with about {@code period} between runs. An exception is logged.
   */
  Cancellable scheduleRepeatedly(Duration period, Runnable task);

  /** Runs {@code task} at once on this scheduler's thread, and queues it from any other thread. */
  default void dispatch(Runnable task) {
    if (isCurrentThread()) {
      task.run();
    } else {
      execute(task);
    }
  }
}
