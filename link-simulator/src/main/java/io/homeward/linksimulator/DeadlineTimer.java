package io.homeward.linksimulator;

import io.homeward.common.Cancellable;
import io.homeward.common.Scheduler;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Runs a task on a scheduler at the earliest of the requested times. Any thread may call it. */
final class DeadlineTimer {
  /** Bounds the wake-ups of a busy link. */
  private static final long MIN_DELAY_NANOS = 200_000;

  private final Scheduler scheduler;
  private final Runnable task;
  private @Nullable Cancellable timer;
  private long deadlineNanos;

  DeadlineTimer(Scheduler scheduler, Runnable task) {
    this.scheduler = scheduler;
    this.task = task;
  }

  synchronized void requestRun(long dueNanos, long nowNanos) {
    long requestedNanos = Math.max(dueNanos, nowNanos + MIN_DELAY_NANOS);
    if (timer != null) {
      if (deadlineNanos <= requestedNanos) {
        return;
      }
      timer.cancel();
    }
    deadlineNanos = requestedNanos;
    timer = scheduler.schedule(Duration.ofNanos(requestedNanos - nowNanos), this::runTask);
  }

  private void runTask() {
    synchronized (this) {
      timer = null;
    }
    task.run();
  }
}
